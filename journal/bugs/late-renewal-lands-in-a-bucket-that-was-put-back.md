# The test of a bucket that was put back failed by chance

A fault of the test. Fixed.

**How it showed.** Once, in `test_a_bucket_that_was_put_back…[empty-standby]`, the coordinator refused the bucket where the test expected it to wait.

**Cause.** The test kills the coordinator and puts the bucket back at once, while the proxy that adds S3's latency may still hold a renewal of the lease.
An ETag is a hash of the content, so if no renewal has landed since the backup, that one's condition holds again. The lease then names a commit that the root lacks, and the refusal is right.
The run's objects were not kept, so this is the one cause found that gives the same symptom.

**Wrong guesses.** A listing that misses the lease while it is rewritten: 0 of 2,624. A conditional write that overtakes a plain one: 0 of 1,402.

**Fix.** The test puts the lease back with a space at its end, and so with a new ETag.

**Test.** `test_a_renewal_of_the_lease_that_lands_in_a_bucket_that_was_put_back_is_a_witness` holds a renewal back, and gets the refusal every time.

**Found by** a run of all tests under load.
