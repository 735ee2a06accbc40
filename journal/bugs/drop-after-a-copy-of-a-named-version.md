# `DROP` takes another engine's write, if the copy had named a version

Lost data (t4e, t8c). Fixed.

**How it showed.** A transaction copied an attached table as of `now()`, a snapshot or a branch. Another engine appended, and the drop succeeded.

**Cause.** Only a read of the main branch, without a version, guarded the drop, and only that branch was compared.

**Wrong guess.** 5dd83c1f let a read of any version note the current snapshot. But under `REPEATABLE READ` that hid the older snapshot of a later copy, and lost rows that had been safe (t8a).

**Fix.** The transaction keeps every pair of a branch and a snapshot that it has found, and all must still hold. So nothing needs to be ordered, and no read hides another.
A read of any version notes the main branch, and each branch whose head it read. A read as of `now()` or later also notes its own snapshot as the main branch's.
So does any read under `REPEATABLE READ`, if the table's log has a commit after the transaction's snapshot. Otherwise a user who names an earlier version may give up the rows before that read, as putting a version back requires.

**Cost.** More transactions get 40001. That includes one that changes a table, reads it as of `now()`, and then overwrites or drops it.

**Test.** `tests/test_attached_drops.py::test_a_write_after_the_version_that_was_copied_keeps_the_table` and the two after it.

**Found by** the outside tests of fixes at e8ceb65e and d65e10b5.
