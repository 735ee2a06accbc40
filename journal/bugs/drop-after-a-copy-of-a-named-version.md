# `DROP` takes another engine's write, if the copy had named a version

Lost data (t4e, t8c). Open: a fix was undone.

**How it showed.** A transaction copied an attached table as of `now()`, a snapshot or a branch. Another engine appended, and the drop succeeded.

**Cause.** Only a read of the main branch, without a version, guards the drop.

**What was tried.** 5dd83c1f let a read of any version note the current snapshot. But under `REPEATABLE READ` that hid the older snapshot of a later copy, and lost rows that had been safe (t8a). A fix must keep the oldest snapshot that was read of each branch.

**Test.** `tests/known_issues/test_open_drops.py`.

**Found by** the outside tests of fixes at e8ceb65e and d65e10b5.
