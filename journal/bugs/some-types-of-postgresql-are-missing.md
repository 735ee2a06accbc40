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

These differences were examined too, and are kept:

- The `sum` of a `real` is an exact sum as a double. PostgreSQL has no one value to match: for 16777216, 1 and 1 it gives 16777216 or 16777218, by the order of
  the rows. An error would refuse every such sum.
- A `smallint`, `char(n)` or `varchar(n)` column takes a value that PostgreSQL refuses, or whose last spaces it cuts, and gives back just what was written. Tables
  hold such values already, other programs can add more, and Iceberg records no limit. So a check would only make an `UPDATE` or a copy of such a table fail.
- Before 1970 Oslo has Berlin's rules. PostgreSQL's own `src/timezone/data/tzdata.zi` has the line `L Europe/Berlin Europe/Oslo`, as read in a copy of a recent source
  tree. Debian's PostgreSQL uses that system's zones, which are built with the older history. So PostgreSQL gives either answer.

[Long intervals](long-sum-of-hours-becomes-days.md) have a page of their own.

**Cost.** `SHOW TimeZone` spells a zone as PostgreSQL does: `GMT`, `Etc/UTC`, and `<+03>-03` for a number of hours. A new column of `oid` is a `bigint`.

**Test.** `tests/test_types.py::test_a_fixed_zone_keeps_its_name` and the one after it, `crates/sql/tests/logic/text.slt`, `crates/sql/tests/logic/time_zones.slt`, and for what is left,
`tests/known_issues/test_values.py::test_current_time_shows_its_offset`
