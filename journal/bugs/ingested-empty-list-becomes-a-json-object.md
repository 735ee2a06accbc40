# An empty list that is ingested into a JSON column becomes an object

Lost data. Fixed.

**How it showed.** `[]` was stored as `{}`. A list with elements was refused as bad JSON.

**Cause.** Nested data went into JSON by way of its text, which is JSON for a struct or a map, but not for an array.

**Fix.** A list is converted as by `to_json`.

**Test.** `tests/test_stored_values.py::test_an_ingested_list_is_an_array_in_a_json_column`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
