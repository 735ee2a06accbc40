# A `numeric` column that an ingestion made rounds later values

Lost data. Fixed.

**How it showed.** `adbc_ingest` made a table from the decimal 1.5. A second batch with 1.25 was acknowledged, and stored as 1.3.

**Cause.** pyarrow infers a scale from the values at hand, and the new column took it for [one that was declared](undeclared-numeric-scale-rounds.md).

**Fix.** Such a column is marked as one of `CREATE TABLE AS` is, and refuses a value that it would round. Those that exist already have no mark,
and [cannot be told from declared ones](older-numeric-column-from-a-query-rounds.md).

**Cost.** `SET price = price * 1.1` on such a table needs a `round`.

**Test.** `tests/test_stored_values.py::test_a_column_that_an_ingestion_made_does_not_round_later_values`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
