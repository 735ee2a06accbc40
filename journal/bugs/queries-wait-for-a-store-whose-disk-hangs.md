# Queries wait for minutes on one of several stores whose disk hangs

Hang. Fixed.

**How it showed.** One of three stores hung in every `open`. Each write to its part of the spool took a minute. A query that had data there had not ended
after 280 s, and each of its tries held a slot for over four minutes. A store that is killed or paused is given up in seconds.

**Cause.** Only a store that answers no probe counted as lost, and a probe does not touch the disk.

**Fix.** Each node watches whether its reads from a store, and its writes, make progress. After 10 s without any the store is *stuck*. The spool's writes then go
to the next store, and its readers look there. A worker's read of the spool fails 5 s later, as from a lost store, so the task gives back its slot and the data is computed again.

A first version only moved the writes, which left the wait for what the store already had. Having the store fall silent while its disk hangs would have needed
no new state, but would also stop the reads of an only store that just cannot write.

**Cost.** A spooled object that takes over 10 s to write, while the node finishes no other on that store, is sent to a second store too. A store that sends a worker
no byte for 15 s fails that worker's reads of the spool. A disk that hangs on some reads while the same node's others go on is still noticed only by each request's own timeout.

**Test.** `tests/test_partial_faults.py::test_the_spool_moves_on_from_a_store_whose_disk_hangs` and `test_spooled_data_on_a_store_whose_disk_hangs_is_computed_again`

**Found by** a developer, with injected faults.
