# A load drops some of the columns and rows that folders hold

Lost data. Fixed.

**How it showed.** A new table got only the `name=value` columns of its first file, and folders such as `_day=1` were passed
over.

**Cause.** The load had rules of its own for both.

**Fix.** It takes the keys of all the files, with null where a file has none, and hides what a query hides.

**Test.** `tests/test_loading_values.py::test_a_load_takes_the_folder_columns_of_every_file`,
`tests/test_loading_values.py::test_a_load_does_not_pass_over_the_folders_of_a_column_that_begins_with_an_underscore`

**Found by** the outside review of 5eb2023.
