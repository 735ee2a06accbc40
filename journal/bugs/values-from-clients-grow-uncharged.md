# Arrays and `jsonb` that a client sends grow without being charged

Crash. Fixed.

**How it showed.** One array parameter of 16 MB took the coordinator to 1.9 GiB, with `--client-memory 512MiB`, and held an I/O thread for seconds.
`COPY` did the like. A `COPY` into a table with an array of 32 kB as a default got 53200.

**Cause.** Parameters and loaded rows were charged by the bytes that were sent. An element takes a hundred times its text while it is parsed, and `1e300`
is written out in full. Parameters and Arrow batches were converted on I/O threads, and a load could not cut a slice whose defaults were large.

**Fix.** What parsing will take is worked out from the text, and charged first. Elements are decoded a few thousand at a time. Conversions run off the I/O threads,
and a load halves a slice that proves too wide.

**Cost.** A value that would take more than the user's part of `--client-memory` to parse gets 53300.

**Test.** `tests/test_coordinator_memory.py::test_long_arrays_that_a_client_sends_are_charged_before_they_are_decoded`,
`test_rows_that_grow_as_they_are_loaded_are_converted_a_few_at_a_time`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
