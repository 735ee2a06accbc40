# A cluster that writes to another's tables cannot clean up after its losing attempts

Broken promise. Fixed.

**How it showed.** The writer logged that the store gives no ETag, each time that it looked for such files.

**Cause.** The S3 endpoint of our Iceberg catalog left ETags out of its listings, and our own client requires them.

**Fix.** It lists them. That only reached the next error: the writer deletes by `DeleteObjects` and looks for its uploads by `ListMultipartUploads`,
and the endpoint had neither. It now has both, with the same checks for each key as for a single one. It also used to delete nothing while
any of the table's expired versions awaited the sweeper, which can be an hour. Now it holds back only those versions' files and the table's metadata.

**Cost.** An upload's parts lie in a folder that names its key.

**Test.** `tests/test_attached_faults.py::test_a_failed_write_to_another_clusters_table_leaves_no_file`, and in `tests/test_iceberg_commits.py`,
`test_a_listing_gives_each_file_its_etag` and the two tests after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
