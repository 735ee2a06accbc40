# A filter skips a file that has values of its own in the folder for null

Wrong answer. Fixed.

**How it showed.** A file outside the sample, in `day=__HIVE_DEFAULT_PARTITION__`, held `day` 7. A query showed that row with 7, and `WHERE
day = 7` did not find it.

**Cause.** A file may contradict a folder that says null, but that folder was still taken to rule out every value.

**Fix.** Such a folder rules out no value.

**Cost.** A filter for a value also opens the files in the folder for null.

**Test.** `tests/test_file_values.py::test_a_filter_finds_a_file_outside_the_sample_that_has_values_in_the_folder_for_null`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
