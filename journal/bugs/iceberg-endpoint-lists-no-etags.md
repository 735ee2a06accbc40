# A cluster that writes to another's tables cannot clean up after its losing attempts

Broken promise. Partly fixed.

**How it showed.** The writer logged that the store gives no ETag, each time that it looked for such files.

**Cause.** The S3 endpoint of our Iceberg catalog left ETags out of its listings, and our own client requires them.

**Fix.** It lists them.

**Still open.** The writer then deletes by `DeleteObjects`, which the endpoint lacks, so the files stay. It lacks `ListMultipartUploads` too, and the writer warns of that after each write.

**Test.** `tests/test_iceberg_commits.py::test_a_listing_gives_each_file_its_etag`, and for what is open `tests/known_issues/test_outages.py::test_a_failed_write_to_another_clusters_table_leaves_no_file`
