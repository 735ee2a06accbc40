# A backslash in an S3 URL opens a closed folder, and the cluster's own files

Security hole. Fixed.

**How it showed.** On SeaweedFS, a writer read `s3://bucket/data\hr/pay.csv` although `data/hr` was for administrators. With a location
over the cluster's own bucket, `crossdock\catalog/root.json` gave the catalog with the users' verifiers.

**Cause.** Closed folders were compared with the URL as text. That service takes a backslash for a slash.

**Fix.** What is closed is compared name by name, as the most lenient service would read the URL. What is open is still compared exactly.

**Test.** `tests/test_files.py::test_a_backslash_leads_into_no_closed_folder_of_a_bucket`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
