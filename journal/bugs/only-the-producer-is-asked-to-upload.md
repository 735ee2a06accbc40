# A query stands still because the one worker that was asked to upload an output cannot

Hang. Fixed.

**How it showed.** With two workers, one lost its peer and the store, and the query never ended. With four, one could send no large packets
to the store, and a sorted export stood still beside idle workers.

**Cause.** Only the producer was asked, however often it failed, and a running upload had no deadline. If it knew that it had lost the
store, only a worker that reached its peers could stand in, though an isolated replica held the whole.

**Fix.** Any worker that reaches the store may be asked, the best placed first. The next is asked after a failure, when the uploader has
completed nothing for 5 s, or when one upload has taken 30 s. One that cannot gather the output reports it as lost, and it is computed
again. No time limit was added as a net: the simulation asserts progress instead.

**Cost.** A slow upload may be made twice, by a worker that has an upload slot to spare.

**Test.** `tests/test_partial_faults.py::test_one_healthy_worker_of_two_goes_on_when_the_other_loses_its_peer_and_the_store`,
`tests/test_partial_faults.py::test_an_output_is_uploaded_by_another_worker_if_its_producer_cannot`, the scripts `isolated_replica_uploads`
and `upload_hangs_or_fails`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
