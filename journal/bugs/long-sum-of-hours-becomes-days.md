# A sum of over 292 years of hours counts them as days

Wrong answer. Fixed, as far as Arrow's type allows.

**How it showed.** `interval '1 hour' * 3000000` was `125000 days`, where PostgreSQL has `3000000:00:00`. The two are equal, and have the same `epoch`.
But `extract(hour ..)` differed, and so could adding it to a `timestamptz` in a zone with summer time. To write or add such an interval was an error.

**Cause.** Arrow's interval counts nanoseconds in 64 bits, and PostgreSQL's microseconds.

**Fix.** Our intervals have only microseconds, so the last three digits of Arrow's count are free. They now say how many blocks of 292 years were moved
from the time to the days. `plan/src/interval.rs` packs and unpacks that, and the kernels work on PostgreSQL's three fields. A shorter interval has the bits that it had.

Flight SQL still sends the days, since Arrow has no type for PostgreSQL's value. An error there would refuse `sum(duration)` over a million rows of three hours.
[The other choices are worse too](../one-sql-type.md#what-stays-as-it-is), so the manual states it.

**Cost.** Each comparison of intervals unpacks them. No stored format changed, since tables hold no intervals.

**Test.** `crates/sql/tests/logic/intervals.slt`, `tests/test_stored_values.py::test_a_long_time_of_an_interval_reaches_each_client`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
