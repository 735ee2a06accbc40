# A manifest that is too large to decode costs the coordinator its memory

Crash. Fixed.

**How it showed.** With `--client-memory 512MiB`, a manifest of 10,000 files of a table with 1,000 columns got 53200, but only from
[the allocator](coordinator-has-no-backstop.md), and 511 MiB were lost. One that decompresses to 400 MiB lost 255. A few such queries make the coordinator restart.

**Cause.** Nothing compared a manifest's decoded size with what one step may allocate.

**Fix.** The buffer for its records grows only if there is room for that and for the decompressor's window. The entries are built only if their estimated size fits.
So the statement fails with 53200, and all its memory is freed.

**Cost.** The estimate is generous. On the smallest coordinator, a manifest under zstd is refused from 128 MiB of records on.

**Test.** `tests/test_coordinator_memory.py::test_a_manifest_that_is_too_large_to_decode_is_refused_without_losing_memory`.

**Found by** a developer, reading the code.
