# Listings take or leave the wrong files

Wrong answer. Fixed.

**How it showed.** A local file `batch#2` was passed over. One hidden name in a pattern opened every hidden folder, and a
hidden file with `=` in its name was read.

**Cause.** `object_store` takes such a name for an unfinished upload. What is hidden was decided once for a whole pattern,
and alike for files and folders.

**Fix.** Each hidden name needs a part of the pattern that names it, and only a folder can give a column. A file such as
`batch#2` still cannot be read, but the query now fails and names it.

**Cost.** Local folders are listed twice.

**Test.** `tests/test_file_values.py::test_a_local_file_whose_name_ends_in_a_hash_and_a_number_is_not_passed_over`,
`tests/test_file_values.py::test_a_pattern_that_names_one_hidden_folder_does_not_open_all_others`,
`tests/test_file_values.py::test_a_hidden_file_with_an_equals_sign_is_passed_over`

**Found by** the outside review of 5eb2023.
