# A `numeric` column that an earlier version made from a query still rounds

Lost data. Documented.

**How it showed.** In a table that an earlier version made by `CREATE TABLE AS SELECT 0::numeric`, 19.99 is stored as 20.

**Cause.** That version kept no record of where a scale came from. It left the same metadata for `0::numeric`, which must not
round, as for `0::numeric(10, 0)`, which must. That was checked on its binary: the two tables differ only in ids, paths and times.
The digits that it rounded away are in no file.

**Fix.** None can be right for both. Three guesses were examined on that version's tables:

- By the type. Sums have 38 digits, but `0::numeric` gave `numeric(10, 0)` and `12.50` gave `numeric(4, 2)`, which people also declare.
- By a first snapshot that has rows. That also holds for a copy of declared columns, where `price * 1.1` would begin to fail.
  And the snapshot expires, so the table would later round again.
- By the statement's text in the audit trail. It does not say whether the columns that the statement copied had declared scales, and they may be gone.

To refuse a rounding write to every older `numeric(p, s)` column would end the loss. But it would break the declared ones, which are far commoner,
and for which `SET price = price * 1.1` must round.

Making the table again, with `CREATE OR REPLACE TABLE t AS SELECT v::numeric AS v, ... FROM t`, gives a column that does not round.

**Now.** `ALTER COLUMN v TYPE numeric` converts such a column. [Nothing can do that unasked](../a-real-numeric.md).

**Test.** `tests/test_numbers.py::test_a_column_that_an_earlier_version_made_from_a_query_rounds_until_it_is_made_plain`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
