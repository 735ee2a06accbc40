# Failed statements pushed a committed change out of the audit trail

Hole (m3g). Fixed.

**How it showed.** On a full store: `GRANT admin TO eve`, 1,500 refused inserts, one more commit, and the loss of the coordinator's folder. The trail lacked the grant in 2 of 7 runs.

**Cause.** Each commit carries the latest 512 KiB of the unstored events of statements that may change something, whether they did or not.

**Fix.** Events that changed nothing get only the room that the others leave. They are failures whose outcome is certain, `ROLLBACK`, `SHOW JOB` and `WAIT FOR JOB`.
One that follows a change in its transaction keeps its place, since without it that change would look done.

Over 512 KiB of changes that succeeded still pushed out the oldest, until [a full backlog came to refuse them](../full-audit-backlog.md).

**Test.** `tests/test_trail_behind_failures.py::test_failed_writes_push_no_change_out_of_the_trail`

**Found by** the outside test of the operator's tools at 8ec91400.
