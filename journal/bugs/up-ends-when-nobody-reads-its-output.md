# One worker's death ends `up` if nobody reads its output

Crash. Fixed.

**How it showed.** After `crossdock up | head`, killing a worker ended the whole cluster.

**Cause.** `println!` panics on a closed pipe.

**Fix.** `up` prints by `process::say`.

**Test.** `tests/test_local_cluster.py::test_up_replaces_a_worker_when_nobody_reads_its_output`

**Found by** the outside review of 5eb2023.
