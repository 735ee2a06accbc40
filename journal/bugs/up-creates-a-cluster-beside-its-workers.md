# `up` creates a new cluster though its workers remember one, and cannot restore

Hang. Fixed.

**How it showed.** With the folders of the store and the coordinator away, `up` created a cluster, and later refused the real store. On a backup, it refused the `--restore-revision` that its hint named.

**Cause.** It looked only at those two folders. The hint was the coordinator's, whose option `up` lacked.

**Fix.** A cluster is new only if no node has a folder, and is created only if no folder remembers one. `up` passes the option on.

**Cost.** To start afresh, delete the workers' folders too.

**Test.** `tests/test_up_with_a_lost_store.py`.

**Found by** a test of restores after a3f88f76.
