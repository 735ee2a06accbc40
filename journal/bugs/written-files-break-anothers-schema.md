# We write files that break another party's schema

Broken promise. Fixed.

**How it showed.** A null went into a required member, and Spark read 0. After our `DELETE`, PyIceberg could not read a table
with a `fixed` or a nested `uuid`.

**Cause.** A column forgot which of its parts are required, and which have a fixed length.

**Fix.** It knows both, and every write checks the one and obeys the other.

**Test.** `tests/test_loading_values.py::test_a_null_is_not_written_into_a_required_member`,
`tests/test_loading_values.py::test_a_null_is_not_written_into_a_required_element`,
`tests/test_loading_values.py::test_a_table_that_we_changed_can_still_be_read_by_pyiceberg`

**Found by** the outside review of 5eb2023.
