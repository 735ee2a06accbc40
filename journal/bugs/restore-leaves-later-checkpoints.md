# A restore on new machines leaves later epochs' checkpoints

Leak. Open.

**Found** by the outside test of the operator's tools at dbe78dcf (j3f). They were still in the bucket after 90 s.

**Cause.** After `crossdock recover` the epochs go on from the backup's. The sweeps of checkpoints and of the spool took any later epoch for a successor's.

**A fix was undone.** 77901949 deleted such objects if the coordinator's epoch was confirmed after they were listed. That broke `a_sweep_never_touches_a_later_epoch`,
which guards a successor's work whatever else fails. A leak does not justify giving that up. The objects go once the cluster's epoch has passed theirs.

**Test.** `test_a_restore_clears_the_checkpoints_that_it_gives_up` in `tests/test_bucket_restores.py`.
