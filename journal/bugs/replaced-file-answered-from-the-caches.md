# A file that is replaced by another of the same name and size is answered from the caches

Wrong answer. Fixed.

**How it showed.** The old rows came back after `cp -p` over a local file, after a table's owner used a name again, and from
another service with the same bucket, key and ETag.

**Cause.** A file's identity was too weak: a local ETag that can be kept, only the table's UUID or the URL for Iceberg's files,
and no endpoint.

**Fix.** A local ETag has the time of the last change. A file or manifest that another tool named is known by the snapshot that
added it. Data files are also known by their service's endpoint.

**Cost.** `FileVersion::ETag` has a new field between nodes. Changing a local file's mode or links during a query now fails that
query.

**Test.** `tests/test_files.py::test_a_local_file_that_is_replaced_with_its_date_kept_is_read_anew`,
`tests/test_iceberg_metadata.py::test_a_registered_table_is_not_read_from_the_cache_of_one_that_was_dropped`,
`tests/test_iceberg_commits.py::test_a_name_that_is_used_again_after_expiry_gives_the_new_rows`,
`tests/test_exports.py::test_two_services_with_the_same_bucket_key_and_etag_do_not_share_a_cache`

**Found by** the outside review of 5eb2023.
