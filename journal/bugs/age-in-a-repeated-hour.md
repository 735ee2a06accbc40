# `age` takes the later instant for the earlier in an hour that clocks repeat

Wrong answer. Fixed.

**How it showed.** In Berlin, the `age` of 02:10 winter time since 02:50 summer time was `-00:40:00`. PostgreSQL gives `-1 mons +30 days 23:20:00`.

**Cause.** The local times were compared, to find which of the two to subtract from the other.

**Fix.** The instants are compared.

**Test.** `crates/sql/tests/logic/time_zones.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
