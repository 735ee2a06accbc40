# Catalog rows, Flight's values, listed differences and dates of versions

Wrong answers. Partly fixed. These are kn18, kn19, kn20 and kn25, which the outside review of a3f88f76 found in the manual.

| Id | What happens | State |
|---|---|---|
| kn18 | An attached table that was only listed had 0 for `reltuples` and `relnatts` | Fixed: they are null. `tests/test_attached_browsing.py::test_the_size_of_a_table_that_was_only_listed_is_null` |
| kn18 | A question about functions that cannot be planned gets no rows | Only the manual said so. It is refused, unless its conditions rule out every function |
| kn18 | `relpages` is 0 | Kept. A table has no pages, and DuckDB would read ranges of them |
| kn18 | `pg_depend` and `pg_rewrite` are empty | Open. dbt takes the views that they list for dropped with a renamed table, [and then fails](cascade-keeps-views.md) |
| kn19 | Flight rounds a quotient to 16 places | Open. Arrow's decimal has one scale, so the only exact form is text, and every dataframe would get strings for `avg`. [Given digits are now refused](given-number-beside-a-quotient-is-rounded.md) |
| kn19 | Flight sends over 292 years of hours as days | No fix: Arrow counts them in 64 bits of nanoseconds. The interval that arrives is equal |
| kn19 | JDBC cuts fractions and shifts timestamps, and ADBC repeats parameters | No fix: the drivers do that before the server gets a value, or after it has sent one |
| kn20 | A filter above `DISTINCT` or a window tells `1.0` from `1.00` | Now listed. Our answer is that of the query as it is written |
| kn20 | `sum(real)` and `round` of an integer | Kept by choice. [PostgreSQL's types lose digits](../a-real-numeric.md#what-is-not-mended-and-why), and would change the columns of stored views |
| kn20 | The order of strings, and zones before 1970 | Kept. They are those of PostgreSQL with the collation `C` and its own zone data |
| kn20 | `smallint` does not overflow, and ill-typed statements are answered | Kept by choice. To copy PostgreSQL would stop programs that follow the manual |
| kn20 | `clock_timestamp()` stands still | Open. [A fix was tried, and undone](clock-timestamp-stands-still.md) |
| kn20 | Keys are not enforced | Open, and not tried. To refuse them would fail the `CREATE TABLE` of every ORM, and other engines' writes cannot be checked |
| kn25 | A version's date is wrong if all clocks were, and old changes of columns have none | No fix: the true time was never recorded anywhere. [One wrong clock](coordinator-starts-with-a-wrong-clock.md) is outvoted |

## Where no fix exists

Each of these would have to give two answers to one question.

- **The order of `sum(real)`.** Take 16777216, 1 and 1. In single precision they add up to 16777216 in this order, and to 16777218 in the reverse. A table has no order, and how a query is cut may not change its answer.
  So no rule that we may follow equals PostgreSQL on both. Ours gives the true sum.
- **A filter above `DISTINCT` or a window.** `DISTINCT` may keep either of `1.0` and `1.00`, so both answers are right. For a window, PostgreSQL's answer changes when `OFFSET 0` keeps the filter out, which changes nothing that the query means.
  Ours is that one. No engine that gives equal queries equal answers can match both.
- **Zones before 1970.** PostgreSQL's answers depend on its zone data. Two servers disagree, so nobody can match both. A change would also alter the local times of stored instants.
- **Hours over Flight.** 2⁶³ nanoseconds are 2,562,047 hours. Arrow's interval has no value with more of them, so the choice is between an equal interval, an error, and text for every interval.
- **The drivers.** JDBC sends 1 both for 1 and for 1.5, and ADBC sends the same bytes for parameters that were given again and for those that it repeats. A server cannot answer equal requests differently.
- **An old view's zone** (kn16). [Authors in two zones left the same bytes](old-stored-sql-has-no-time-zone.md), so any reading is wrong for one of them.

## Where a fix exists, and was not made

A program that follows the manual of a3f88f76 must keep working, unless users gain by the break. To keep these is a choice, and no proof.

- **`smallint`.** That manual promises that `s * s` does not overflow, so for 200 it gives 40000, and PostgreSQL 22003. Values differ too: for 20000, `s << 1` is 40000 here and -25536 there.
  For the ill-typed statements, PostgreSQL has no answer to differ from.
- **The type of `sum(real)`.** One row of 0.1 gives 0.10000000149011612 here and 0.1 there. The exact sum, rounded to `real`, would agree there, and depend on no order.
- **`round` of an integer.** The manual promises a `numeric`, where PostgreSQL has a double. The type changes what follows, even for small numbers: `(round(5) / 2)::int` is 3 here and 2 there, and `round(1) / 3 * 3 = 1` holds only there.
- **The order of strings.** No one order matches every server, but collations could be built.
- **Quotients over Flight.** The schema is sent before the rows, and Arrow's widest decimal has 76 digits, so only text is exact. A header asks for that. As the default, it would give every dataframe strings.
- **Keys** could be enforced against our own writers, but that would refuse duplicates that the manual allows.
- **`pg_depend`** needs views that follow a renamed table.

These are now [differences of dialect](../../docs/sql.md#where-it-differs-from-postgresql), each with a test of what the manual says.
