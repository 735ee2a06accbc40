# Failed statements pushed a committed change out of the audit trail

Hole (m3g). Fixed for statements that change nothing.

**How it showed.** On a full store: `GRANT admin TO eve`, 1,500 refused inserts, one more commit, and the loss of the coordinator's folder. The trail lacked the grant in 2 of 7 runs.

**Cause.** Each commit carries the latest 512 KiB of the unstored events of statements that may change something, whether they did or not.

**Fix.** Events that changed nothing get only the room that the others leave. They are failures whose outcome is certain, `ROLLBACK`, `SHOW JOB` and `WAIT FOR JOB`.
One that follows a change in its transaction keeps its place, since without it that change would look done.

**What is left.** Over 512 KiB of changes that succeed as statements still push out the oldest while no store takes a batch, even if their transactions fail.
Refusing commits then would keep an operator from freeing a full store. `tests/known_issues/test_open_trail.py` shows it.

**Test.** `tests/test_trail_behind_failures.py::test_failed_writes_push_no_change_out_of_the_trail`

**Found by** the outside test of the operator's tools at 8ec91400.
