# A few slow writes put off a failover without end

Hang. Fixed.

**How it showed.** With one sync in ten taking 1.5 s, no standby took over from a dead coordinator in two minutes. A single slow one made it 22 s, for 3 s.

**Cause.** The first fix of [a needless failover](throttled-holder-loses-its-lease.md) began the standby's wait again whenever its probes turned slow or quick, without a limit.

**Fix.** That fix is undone, and the needless failover is mended at its cause.

**Test.** `tests/test_takeover.py::test_a_standby_takes_over_though_writes_take_over_a_second`

**Found by** a tester of an earlier fix, and a tester of the core.
