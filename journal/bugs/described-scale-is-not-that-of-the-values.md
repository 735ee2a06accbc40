# A column is described with a scale that its values do not have

Wrong answer. Fixed.

**How it showed.** DuckDB's `postgres` extension read 19.99 in a plain `numeric` as 0.0000000000001999, and `x * 0.075` of a `numeric(30, 18)` ten times too large.

**Cause.** It places the point of a binary number by the column's modifier. Since values travel with scales of their own, that was wrong in the catalog.
[In results](jdbc-rounds-a-quotient-to-its-described-scale.md) it had been left out only for 38 digits.

**Fix.** The catalog reports [only declared scales](catalog-declares-a-derived-scale.md). A result has no modifier if it has 16 places or more, which every column with exact forms has.

**Cost.** In a result, a column that was declared with 16 places or more has no modifier either. The catalog still reports it.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md).

**Test.** `tests/test_numbers.py::test_a_result_is_described_with_a_scale_only_if_its_values_have_that`, `tests/clients/test_catalog_views.py::test_only_a_declared_scale_is_reported`

**Found by** a tester of the clients.
