# Large footers pass a worker's budget, and fail other queries

Broken promise. Fixed.

**How it showed.** A file of 300 columns and 1,000 row groups took a worker of 256 MiB to 350, and most runs of another query got
53200.

**Cause.** Footers were fetched and decoded on I/O threads, which never wait at the ceiling and belong to no attempt. The watchdog
could only blame an innocent one.

**Fix.** The scan reserves a footer's stored length before it fetches it. The walk that checks its limits also says what it will
take decoded, and that is reserved before the scan's own thread decodes it. The watchdog is unchanged: an attempt that it stops
fails for good only once it has run alone on its worker.

**Test.** `tests/test_wide_and_uneven.py::test_a_large_footer_keeps_to_the_budget_and_fails_no_other_query`.

**Found by** the outside review of 5eb2023.
