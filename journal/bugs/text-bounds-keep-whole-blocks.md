# Caches of metadata hold many times what they are charged (kn34, kn69)

Leak. Fixed, but for what [the list](../open-bugs.md) names.

**How it showed.** The coordinator grew by 7 MB for each commit to a table of 200 text columns. A small worker failed unrelated queries with 53200 after filters on many text columns.

**Cause.** Arrow's builders put a single text bound into a block of 16 KiB, and a footer was charged 1 KiB for four of those. The catalog's caches also had fixed sizes, whatever the machine had.

**Fix.** Text bounds are copied into buffers of their own size where they are made. Footers are charged their bounds' text, and manifests their maps and buffers' headers. `CacheSizes` divides half of `--client-memory`, at most 1.5 GiB, among the catalog's caches.

**Cost.** One more copy of each text bound. With under 3 GiB of client memory the caches are smaller, so planning may read manifests again. Neither was timed.

**Test.** `tests/test_metadata_memory.py`.

**Found by** a soak, and the outside review of known bugs at a3f88f76.
