# A commit is acknowledged although the store could not sync it

Lost data. Fixed.

**How it showed.** The sync of the root's folder failed after the rename. The store said so, and the client was told that the write had
succeeded.

**Cause.** After a failed write the coordinator read the root back, saw its own commit, and took that for proof.

**Fix.** Only a write that succeeds proves durability, so such a root is written again. If that fails too, the client hears that the
change may have been saved. `Upload::complete` needed no change: a store drops an upload's parts only after it has synced the object.

**Test.** `tests/test_old_disks.py::test_a_commit_that_the_store_could_not_sync_is_not_acknowledged`

**Found by** the outside review of 5eb2023.
