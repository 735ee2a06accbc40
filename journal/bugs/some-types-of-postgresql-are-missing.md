# A few values have a neighbouring type, and so another text

Wrong answer. Partly fixed.

**How it showed.** `current_time` has no offset. `to_char(now(), 'TZ')` said `UTC` in the zone `GMT`, and `-03` in `UTC+3`. A cast to `name` did not
cut to 63 bytes, and `(-1)::oid` stayed negative. `(SELECT NULL)` was not `text`, so a `char` beside it kept its padding.

**Cause.** Arrow has no time with a zone, and labels a fixed zone by its offset alone. `name` and `oid` were other words for `text` and `bigint`.
A null keeps having no type when it leaves a subquery, so that `x + 1` is answered for it.

**Fix.** The binder hands `to_char` the abbreviation of a fixed zone. The two casts cut and wrap. A query of the catalog cuts no `name`, since
names here may have 255 bytes. Beside a `char`, a null from a subquery is `text`.

`current_time` is open. It needs the type `time with time zone`, with its operators and its form on the wire, and an error would refuse an everyday query.
Adding the offset only in a cast would give one value two texts.

Three more differences are not faults. The `sum` of a `real` is an exact sum as a double, where PostgreSQL's depends on the order of the rows.
An interval of over 292 years of hours shows them as days, and is an equal interval. Both have always been in `docs/sql.md`. Before 1970 Oslo
has Berlin's rules, as it has in the zone data that PostgreSQL ships (see its release notes on tzdata 2022). Debian builds that data with other options.

**Cost.** `SHOW TimeZone` spells a zone as PostgreSQL does: `GMT`, `Etc/UTC`, and `<+03>-03` for a number of hours. A new column of `oid` is a `bigint`.

**Test.** `tests/test_types.py::test_a_fixed_zone_keeps_its_name` and the one after it, `crates/sql/tests/logic/text.slt`, and `tests/known_issues/test_text.py`
