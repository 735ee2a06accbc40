# A restore on new machines leaves later epochs' checkpoints

Leak. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3f). They were still in the bucket after 90 s.

**Cause.** After `crossdock recover` the epochs go on from the backup's. The sweeps of checkpoints and of the spool took any later epoch for a successor's.

**Fix.** Such objects are deleted if the coordinator's epoch is confirmed after they were listed, since no successor existed then.

**Cost.** One more listing at a start that finds checkpoints.

**Test.** `test_a_restore_clears_the_checkpoints_that_it_gives_up` in `tests/test_bucket_restores.py`.
