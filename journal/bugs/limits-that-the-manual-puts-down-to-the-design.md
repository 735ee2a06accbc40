# Catalog rows, Flight's values, listed differences and dates of versions

Wrong answers. Partly fixed. These are kn18, kn19, kn20 and kn25, which the outside review of a3f88f76 found in the manual.

| Id | What happens | State |
|---|---|---|
| kn18 | An attached table that was only listed had 0 for `reltuples` and `relnatts` | Fixed: they are null. `tests/test_attached_browsing.py::test_the_size_of_a_table_that_was_only_listed_is_null` |
| kn18 | A question about functions that cannot be planned gets no rows | Only the manual said so. It is refused, unless its conditions rule out every function |
| kn18 | `relpages` is 0 | Kept. A table has no pages, and DuckDB would read ranges of them |
| kn18 | `pg_depend` and `pg_rewrite` are empty | Open. dbt takes what they list for dropped by `CASCADE`, so they can change only with kn56 |
| kn19 | Flight rounds a quotient to 16 places | Open. Arrow's decimal has one scale, so the only exact form is text, and every dataframe would get strings for `avg`. [Given digits are now refused](given-number-beside-a-quotient-is-rounded.md) |
| kn19 | Flight sends over 292 years of hours as days | No fix: Arrow counts them in 64 bits of nanoseconds. The interval that arrives is equal |
| kn19 | JDBC cuts fractions and shifts timestamps, and ADBC repeats parameters | No fix: the drivers do that before the server gets a value, or after it has sent one |
| kn20 | A filter above `DISTINCT` or a window tells `1.0` from `1.00` | Now listed. Our answer is that of the query as it is written |
| kn20 | `sum(real)` and `round` of an integer | Kept. [PostgreSQL's answers lose digits](../a-real-numeric.md#what-is-not-mended-and-why), and its sum depends on the order of rows, which would make ours depend on how a query is cut. Another type would also change the columns of stored views |
| kn20 | The order of strings, and zones before 1970 | Kept. They are those of PostgreSQL with the collation `C` and its own zone data |
| kn20 | `smallint` does not overflow, and ill-typed statements are answered | Kept. The answer is right, where PostgreSQL has an error. To copy the error would stop programs that follow the manual, and correct no answer |
| kn20 | `clock_timestamp()` stands still | [Fixed](clock-timestamp-stands-still.md) |
| kn20 | Keys are not enforced | Open, and not tried. To refuse them would fail the `CREATE TABLE` of every ORM, and other engines' writes cannot be checked |
| kn25 | A version's date is wrong if all clocks were, and old changes of columns have none | No fix: the true time was never recorded anywhere |

`tests/known_issues/test_values.py` has expected failures for the open ones.
