# A load into a `uuid`, `jsonb` or `timestamp(0)` column ignores that type

Lost data. Fixed.

**How it showed.** A UUID from CSV was stored as its 36 letters and read as null. `jsonb` took any text, a JSON string lost
its quotes, and `timestamp(0)` was not rounded.

**Cause.** The load converted to the type in which a column is stored, not to its SQL type, and by code of its own.

**Fix.** CSV, JSON, folders' names and Parquet are converted to the SQL type, and then go through the `as_stored` that every
other write uses.

**Cost.** A Parquet file for a table with a `jsonb` or a rounded time is encoded again. Values that earlier loads stored
wrongly are not repaired.

**Test.** `tests/test_loading_values.py::test_uuids_that_are_loaded_from_csv_are_kept`,
`tests/test_loading_values.py::test_a_load_stores_what_an_insert_stores`,
`tests/test_loading_values.py::test_a_parquet_file_is_checked_against_the_full_type_of_its_column`
