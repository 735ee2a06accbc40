# A few values have a neighbouring type, and so another text

Wrong answer. Partly fixed.

**How it showed.** `current_time` has no offset. `to_char(now(), 'TZ')` said `UTC` in the zone `GMT`, and `-03` in `UTC+3`. A cast to `name` did not
cut to 63 bytes, and `(-1)::oid` stayed negative. `(SELECT NULL)` was not `text`, so a `char` beside it kept its padding.

**Cause.** Arrow has no time with a zone, and labels a fixed zone by its offset alone. `name` and `oid` were other words for `text` and `bigint`.
A null keeps having no type when it leaves a subquery, so that `x + 1` is answered for it.

**Fix.** The binder hands `to_char` the abbreviation of a fixed zone. The two casts cut and wrap. A query of the catalog cuts no `name`, since
names here may have 255 bytes. Beside a `char`, a null from a subquery is `text`.

`current_time` is open. It has the right time of day, but needs the type `time with time zone` to show its offset. Refusing it wherever the offset would be seen
was tried, and undone: `SELECT current_time` failed, and so did every view and `CREATE TABLE AS` with it, which is worse. Giving text there would change the type of those columns.

These are open too:

- The `sum` of a `real` is an exact sum as a double. PostgreSQL has no one value to match: for 16777216, 1 and 1 it gives 16777216 or 16777218, by the order of
  the rows. An error would refuse every such sum. Rounding it to a `real` would match for a few rows, and leave seven digits of a large total.
- The variance family gives a double where PostgreSQL gives a `numeric`, and `round` of an integer a `numeric` where PostgreSQL gives a double. They differ from the 16th digit.
  Another type for any of the three would fail the `REFRESH` of every materialized view that has one, since its columns must keep their types.

This was examined, and is no difference:

- Before 1970 Oslo has Berlin's rules. PostgreSQL's own `src/timezone/data/tzdata.zi` has the line `L Europe/Berlin Europe/Oslo`, as read in a copy of a recent source
  tree. Debian's PostgreSQL uses that system's zones, which are built with the older history. So PostgreSQL gives either answer.

[Long intervals](long-sum-of-hours-becomes-days.md) and [the limits of columns](column-accepts-more-than-its-type.md) have pages of their own.

**Cost.** `SHOW TimeZone` spells a zone as PostgreSQL does: `GMT`, `Etc/UTC`, and `<+03>-03` for a number of hours. A new column of `oid` is a `bigint`.

**Test.** `tests/test_types.py::test_a_fixed_zone_keeps_its_name` and the one after it, `crates/sql/tests/logic/text.slt`, `crates/sql/tests/logic/time_zones.slt`, and for what is left,
`tests/known_issues/test_values.py::test_current_time_shows_its_offset` and the one before it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
