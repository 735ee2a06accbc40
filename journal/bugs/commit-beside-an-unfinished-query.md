# Changes commit though a query of their transaction would have failed

Broken promises (cl2, t1e). Fixed.

**How it showed.** `BEGIN; INSERT ...; DECLARE c CURSOR WITH HOLD FOR SELECT 1 / a FROM t; COMMIT` committed, where PostgreSQL fails. The console ran a `DELETE` after a query whose error lay past its first 1,000 rows.

**Cause.** A query runs only as far as it is read, and neither read it to its end.

**Fix.** A commit that has changes first reads its held cursors' rows into memory. The console reads every result but the last to its end. The last is like a portal of which a client takes a part.

**Cost.** Such a cursor must fit its user's share of `--client-memory`, or the commit fails with 53300 and a hint. Without changes there is nothing to undo, so the cursor streams as before.

The first version took an earlier temporary table for a change (t5c, found by the outside test of this fix).

**Test.** `tests/test_submissions.py`.

**Found by** the outside tests of clients, and of jobs and clients, at a3f88f76.
