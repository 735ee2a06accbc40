# A folder's name replaces the values that its files hold

Wrong answer. Fixed.

**How it showed.** `''` came back from a partitioned export as null, and a folder `status=done` replaced a file's own
`status`.

**Cause.** A column that folders give was never looked for in the files, and `''` shared the folder of null.

**Fix.** A file that holds the column is read for it. `''` has the folder `k=`. Folders still rule out files, but those that
hold the column only if the sampled footers agree with their folders. That left a file outside the sample free to show a value
for which a filter would skip it. So once the folders are believed, reading a value that contradicts its folder is an error.

**Cost.** Text files that hold their folders' column are all opened.

**Test.** `tests/test_file_values.py::test_a_partitioned_export_keeps_an_empty_string_apart_from_null`,
`tests/test_file_values.py::test_a_folder_above_the_named_file_does_not_replace_its_column`,
`tests/test_file_values.py::test_the_folders_of_an_export_still_rule_out_its_files`,
`tests/test_file_values.py::test_a_file_outside_the_sample_may_not_contradict_a_folder_that_filters_believe`

**Found by** the outside review of 5eb2023.
