# A load into a `uuid`, `jsonb` or `timestamp(0)` column ignores that type

Lost data. Fixed.

**How it showed.** A UUID from CSV was stored as its 36 letters and read as null. `jsonb` took any text, a JSON string lost
its quotes, and `timestamp(0)` was not rounded.

**Cause.** The load converted to the type in which a column is stored, not to its SQL type, and by code of its own.

**Fix.** CSV, JSON, folders' names and Parquet are converted to the SQL type, and then go through the `as_stored` that every
other write uses.

Tables still hold what earlier loads stored, so the scan checks it (`decode/validation.rs`). A `uuid` that is not 16 bytes
long is parsed as text, and loaded JSON is validated and made canonical. A value that is neither is an error, where it read as null.
`OPTIMIZE ... ORDER BY` then writes the files rightly, for other engines too. A time keeps the digits that it was loaded with.

**Cost.** A Parquet file for a table with a `jsonb` or a rounded time is encoded again. Loaded JSON is parsed at each
read, until its file is rewritten, since nothing shows which version loaded it.

**Test.** `tests/test_loading_values.py::test_uuids_that_are_loaded_from_csv_are_kept`,
`tests/test_loading_values.py::test_a_load_stores_what_an_insert_stores`,
`tests/test_loading_values.py::test_a_parquet_file_is_checked_against_the_full_type_of_its_column`,
`tests/test_loading_values.py::test_a_uuid_that_an_earlier_load_stored_as_text_is_read_as_that_uuid`,
`tests/test_loading_values.py::test_json_that_an_earlier_load_did_not_check_is_checked_when_it_is_read`

**Found by** the outside review of 5eb2023.
