# Behind a load balancer, a handover kills the loads that are under way

Broken promise. Fixed.

**How it showed.** HAProxy checked `/health` on both coordinators. After SIGTERM it had no server left, and dropped a load's next request.

**Cause.** Since [an earlier fix](overlapping-loads-keep-a-drain-from-ending.md), a draining coordinator held `/health` for its successor, which opens no port until the drain is over.

**Fix.** `/health` and `/ready` are answered throughout the drain. So cancels and the console get through a load balancer too.

**Test.** `tests/test_handover.py::test_a_coordinator_passes_its_health_checks_while_it_drains`

**Found by** a tester of an earlier fix.
