# Starting the second coordinator stops a restored cluster

Outage. Fixed.

**How it showed.** A restore was done on the former standby. When the other coordinator started, both exited.

**Cause.** The restore gave up only the revision that was named. The other coordinator alone remembered one more, its resignation.

**Fix.** A restore gives up 1,000 more revisions, and its own history begins above those. Forgiving only the rest of the term would miss a takeover that no worker saw. Forgiving all up to the clock would let an option that is left in place excuse a second accident.

**Cost.** A node that was absent from the restore does not object to the loss of those revisions.

**Test.** `tests/test_restored_pair.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
