# Starting the second coordinator stops a restored cluster

Outage. Fixed.

**How it showed.** A restore was done on the former standby. When the other coordinator started, both exited.

**Cause.** The restore gave up only the revision that was named. The other coordinator alone remembered one more, its resignation.

**Fix.** A restore excuses a coordinator's memory of 1,000 more revisions, and its own history begins above those. Forgiving only the rest of the term would miss a takeover that no worker saw. Forgiving all up to the clock would let an option that is left in place excuse a second accident.

**A bug of the fix.** The first version excused workers too, which reopened a part of op7. Writes made after a restore stayed safe. But if the option had been left in place after a restore that was called off,
a late worker that remembered the next few writes joined without a word. Every acknowledged write has a worker as its witness, so a worker's memory now has no excuse.
A coordinator keeps an objecting worker's memory as its own. Excusing that at every start kept the simulation from progress (seeds 782 and 1092), so only a standby forgets, beside another's lease.
The test is `test_a_late_worker_objects_to_the_loss_of_one_write_more_than_a_restore_names`.
The outside test of the operator's tools at dbe78dcf showed the same without `crossdock recover` (j3b): `test_a_restore_revision_that_is_left_in_place_gives_up_no_later_write`.

**Cost.** A coordinator that was absent from the restore does not object to the loss of those revisions.

**Test.** `tests/test_restored_pair.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
