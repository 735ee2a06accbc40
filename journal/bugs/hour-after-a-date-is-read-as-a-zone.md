# The hour in `2024-01-01-05` is read as a zone

Wrong answer. Fixed.

**How it showed.** That text, which is how hourly folders are often named, was midnight as a `timestamp`, and midnight five hours west of Greenwich as a `timestamptz`.
`PT1D` was an interval, and `\+12` and `\x4 1` were bytes. PostgreSQL refuses all four.

**Cause.** Each reader took a little more than its format has.

**Fix.** They are errors.

`2024-01-01-05:30:10` had slipped through, and lost its time of day. It is an error too, except as a `date`, which is the same either way.
After a date with slashes it is still a zone, as in PostgreSQL.

**Test.** `crates/sql/tests/logic/time_zones.slt`, `crates/sql/tests/logic/text.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
