# A cluster that writes to another's tables cannot clean up after its losing attempts

Broken promise. Fixed.

**How it showed.** The writer logged that the store gives no ETag, each time that it looked for such files.

**Cause.** The S3 endpoint of our Iceberg catalog left ETags out of its listings, and our own client requires them.

**Fix.** It lists them.

**Test.** `tests/test_iceberg_commits.py::test_a_listing_gives_each_file_its_etag`
