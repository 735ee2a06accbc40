# An ingested double loses digits in a `numeric` column

Lost data. Fixed.

**How it showed.** 1234567890123456.0 was stored as 1234567890123460, and 123456789012.3456 as 123456789012.3460 in a `numeric(20, 4)`.

**Cause.** Ingestion used SQL's cast, which keeps 15 digits of a double.

**Fix.** It converts the shortest text that stands for the float, at any depth. A declared scale rounds that. `INSERT` still casts as PostgreSQL does.
At first a plain `numeric` then refused 0.30000000000000004: see [what it takes now](plain-numeric-refuses-computed-values.md).

**Test.** `tests/test_stored_values.py::test_an_ingested_float_keeps_all_its_digits_as_a_decimal`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
