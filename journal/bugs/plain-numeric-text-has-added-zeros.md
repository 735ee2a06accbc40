# The text of a plain `numeric` has zeros that nobody wrote

Wrong answer. Partly fixed.

**How it showed.** 42 in such a column was `42.0000000000000000` in `||` and `::text`.

**Cause.** The column has one scale, 16.

**Fix.** Where a value that comes from such a column is made into text, its trailing zeros are dropped. So 1.50 gives `1.5`, where
PostgreSQL gives `1.50`: Iceberg's decimal has no place for each value's scale, and an error would refuse every such cast.
The zeros still show in results, and in the text of an array, a row or a JSON object.

**Test.** `crates/sql/tests/logic/numbers.slt`, and for what is left, `tests/known_issues/test_queries.py`
