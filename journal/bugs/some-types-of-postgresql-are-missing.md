# A few values have a neighbouring type, and so another text

Wrong answer. Documented.

**How it showed.** `current_time` has no offset. `to_char(now(), 'TZ')` said `UTC` in the zone `GMT`, and `-03` in `UTC+3`. A cast to `name` did not
cut to 63 bytes, and `(-1)::oid` stayed negative. `(SELECT NULL)` was not `text`, so a `char` beside it kept its padding.

**Cause.** Arrow has no time with a zone, and labels a fixed zone by its offset alone. `name` and `oid` were other words for `text` and `bigint`.
A null keeps having no type when it leaves a subquery, so that `x + 1` is answered for it.

**Fix.** The binder hands `to_char` the abbreviation of a fixed zone. The two casts cut and wrap. A query of the catalog cuts no `name`, since
names here may have 255 bytes. Beside a `char`, a null from a subquery is `text`.

`current_time` is now a [`timetz`](../one-sql-type.md#timetz). Before that type existed, refusing it wherever the offset would be seen
was tried, and undone: `SELECT current_time` failed, and so did every view and `CREATE TABLE AS` with it, which is worse.

Two types differ. Each was tried against PostgreSQL 15, and left as it was:

- The `sum` of a `real` is an exact sum as a double. Rounding it to a `real` was built. Of 200 groups, it then matched PostgreSQL in all that had 2 rows, in 114 of 10 rows,
  and in 10 of 1,000 rows, where PostgreSQL's own sum depends on the order of the rows. But 100,001 amounts of 1234.56 became 123457000 as a `numeric`, where the sum is 123457240.42.
  So large totals would lose digits that are right today, and still differ. An error would refuse every such sum.
- `round`, `trunc`, `floor` and `ceil` of an integer give a `numeric`, where PostgreSQL gives a double. A double was built, and matched. But `REFRESH` then failed with 42804
  for an earlier version's materialized view with `floor(n / 10)`, whose column must keep its type. And `round(9007199254740993)` lost its last digit, as it does in PostgreSQL.

The variance family of exact numbers was a double too. It is now [a `numeric`](../a-real-numeric.md) with PostgreSQL's digits. A new table, an export or a Flight client
still gets a double, because 22 digits before the point do not hold the variance of a year of times in microseconds.

This was examined, and is no difference:

- Before 1970 Oslo has Berlin's rules. PostgreSQL's own `src/timezone/data/tzdata.zi` has the line `L Europe/Berlin Europe/Oslo`, as read in a copy of a recent source
  tree. Debian's PostgreSQL uses that system's zones, which are built with the older history. So PostgreSQL gives either answer.

[Long intervals](long-sum-of-hours-becomes-days.md) and [the limits of columns](column-accepts-more-than-its-type.md) have pages of their own.

**Cost.** `SHOW TimeZone` spells a zone as PostgreSQL does: `GMT`, `Etc/UTC`, and `<+03>-03` for a number of hours. A new column of `oid` is a `bigint`.

**Test.** `tests/test_types.py::test_a_fixed_zone_keeps_its_name` and the one after it, `crates/sql/tests/logic/text.slt`, `crates/sql/tests/logic/time_zones.slt`, and `tests/test_declared_types.py`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
