# An ingestion puts a struct's members in by position

Lost data. Fixed.

**How it showed.** `{lon, lat}` into `STRUCT(lat, lon)` swapped them, as a cast did. A struct went into `jsonb` as bare text,
and integers into `timestamp[]`.

**Cause.** Structs were converted by position, and any two nested types were taken to fit.

**Fix.** Members go by name, unless one side is a row value. Types are checked at every depth, and values are converted by
`cast_exactly`.

**Cost.** A cast between structs whose names differ is an error.

**Test.** `tests/test_stored_values.py::test_the_members_of_a_struct_are_matched_by_name`,
`tests/test_stored_values.py::test_an_ingested_struct_of_one_string_becomes_a_json_object`,
`tests/test_stored_values.py::test_an_ingestion_refuses_what_its_column_would_change`

**Found by** the outside review of 5eb2023.
