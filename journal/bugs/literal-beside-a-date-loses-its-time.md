# Beside a `date`, a function of timestamps cuts the time off a literal

Wrong answer. Fixed.

**How it showed.** `generate_series(date '2024-01-01', '2024-01-01 23:00', '1 hour')` gave one row, not 24. So it was with a parameter, and in `date_bin`, `date_diff` and `OVERLAPS`.

**Cause.** The arguments were first given one type, as those of `coalesce` are. That made a `date` of the literal.

**Fix.** PostgreSQL has no form of these for dates, and reads the literal as a `timestamptz`. `unify_moments` does so for all of them.

**Test.** `crates/sql/tests/logic/time_zones.slt`

**Found by** a tester of the clients.
