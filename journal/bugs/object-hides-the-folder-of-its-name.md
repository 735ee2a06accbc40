# An object hides the folder of the same name

Wrong answer. Fixed.

**How it showed.** `report.parquet/` gave the old file `report.parquet`, and an empty object `events` made `events/` empty.

**Cause.** The final slash was dropped, and any object won.

**Fix.** A final slash means the folder, and an empty object gives way to one.

**Test.** `tests/test_exports.py::test_a_url_that_ends_in_a_slash_is_the_folder`,
`tests/test_exports.py::test_an_empty_object_does_not_hide_the_folder_of_its_name`

**Found by** the outside review of 5eb2023.
