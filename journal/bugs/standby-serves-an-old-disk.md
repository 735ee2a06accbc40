# The standby serves the old disk that made the coordinator stop

Lost data. Fixed.

**How it showed.** The coordinator saw an old disk and exited. Its standby took over and answered from the old state, and the first
came back as a standby and never said what it remembered.

**Cause.** A standby kept no checkpoint, and the lease compared none.

**Fix.** The lease carries the holder's checkpoint, and a standby keeps it in its folder. A coordinator that stops for an old disk
writes the lease once more. A standby that remembers a commit which the root lacks takes the lease at once, and so both are refused.

**Cost.** The lease gains `checkpoint`. A standby learns of a commit up to 0.5 s after it is acknowledged.

**Test.** `tests/test_old_disks.py::test_a_standby_is_a_witness`, and
`test_a_standby_that_remembers_more_than_the_store_stops_the_holder`

**Found by** the outside review of 5eb2023.
