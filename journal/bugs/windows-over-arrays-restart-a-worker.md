# A window or an `ASOF JOIN` that gives arrays restarts a worker

Broken promise. Fixed.

**How it showed.** `first_value(items)` over one array of 160 kB, or an as-of join to embeddings of 32 kB, restarted the worker.

**Cause.** A window shortened its batches only for the longest string, and lists were copied for every row.

**Fix.** The tape knows its largest value of any type. That bounds the rows that are answered at once, and those that an aggregate
gathers for its frames.

**Test.** `tests/test_wide_and_uneven.py::test_an_as_of_join_carries_arrays`, `test_a_window_repeats_a_long_array`,
`test_sliding_frames_read_a_long_array_many_times`.

**Found by** the outside review of 5eb2023.
