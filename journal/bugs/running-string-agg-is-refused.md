# A running `string_agg` whose results are small is refused

Broken promise. Fixed.

**How it showed.** Partitions of 100 strings of 10 kB got 53200 on a worker of 256 MiB.

**Cause.** Every kept row was taken for 32 bytes, so hundreds of frames were built at once.

**Fix.** A kept row is taken to be as large as the tape's largest value.

**Test.** `tests/test_wide_and_uneven.py::test_a_running_string_agg_over_small_partitions`.

**Found by** the outside review of 5eb2023.
