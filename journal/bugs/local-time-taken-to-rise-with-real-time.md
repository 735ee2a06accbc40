# Two rewrites take local time to rise with real time

Wrong answer. Fixed.

**How it showed.** `moment > ALL (SELECT local_time ..)` was wrong around a skipped hour, and `at::date = day` where clocks went
back past midnight.

**Cause.** The first took the greatest value before casting it. The second checked only the microsecond before midnight.

**Fix.** Values are cast first. A day becomes a range only if the days on both sides of its bound have 24 hours.

**Cost.** A filter on a day next to a change of clocks skips no files.

**Test.** `crates/sql/tests/logic/time_zones.slt`

**Found by** the outside review of 5eb2023.
