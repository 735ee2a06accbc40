# The upgrade from a7173281 on a bucket waits for replaced workers

Outage, a regression since a3f88f76. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3g). Every node had been stopped in good order, the coordinator kept its folder, and the workers had new names. The start needed `crossdock recover`.

**Cause.** On a bucket, a start does without the listed workers only if the root's writer has resigned, or a listed process still runs. Format 2 records neither.

**Fix.** The writer of such a root is taken to have stopped for the upgrade. The new coordinator must still have that writer's own folder, and any worker that remembers more still stops it.

**Cost.** This one start has only the protection that a7173281 gave: if the bucket and the coordinator's volume went back together, it serves until a worker objects.

**Test.** `test_an_upgrade_on_a_bucket_needs_no_worker_that_was_stopped_in_good_order` in `tests/test_earlier_coordinators.py`.
