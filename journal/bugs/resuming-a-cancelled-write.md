# A cancelled write can be resumed

Broken promise. Fixed.

**How it showed.** If the coordinator died just after a cancel, `RESUME QUERY` could still commit the write.

**Cause.** A cancel was answered from memory. The sweeper closed the write's folder in the root a moment later, and until then a successor took the write for one that had died uncommitted.
`CANCEL QUERY` at the successor did nothing, since the query had "already ended".

**Fix.** The write is closed in the root before the client gets 57014, and before `CANCEL QUERY` returns. That costs one commit, and only for a write that has a checkpoint.
`CANCEL QUERY` also gives up an orphan. The first fix missed `pg_cancel_backend`, `pg_terminate_backend` and a second cancel that overtakes the first. All now wait in one function.

Waiting for the root alone would have made a cancel hang while a store is away, which is when people cancel. So after a second the workers are told, and a majority of them will do.
They keep it on their disks, and name it in every registration. A successor waits up to a lease for them before it resumes a write.
If all of those are lost together with the coordinator, before the store is back, nothing is left that knows of the cancel. Refusing every write whose workers are gone would close that gap,
but no write could then be resumed after a cluster's machines were replaced. `tests/known_issues/test_open_scheduling.py` shows the gap.

**Test.** `tests/test_adoption.py::test_a_cancelled_write_cannot_be_resumed`

**Found by** a trial of writes under failovers.
