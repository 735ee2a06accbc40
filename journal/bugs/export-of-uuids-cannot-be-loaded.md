# A table with a `uuid` column cannot be loaded from its own Parquet export

Broken promise. Fixed.

**How it showed.** `crossdock load` said that the column was a string in the file and a `uuid` in the table.

**Cause.** An export writes a UUID as text, and a load took only a column of the very same type.

**Fix.** A load reads text for a `uuid` column, casts it, and encodes the file again.

**Test.** `tests/test_loading_values.py::test_a_table_of_uuids_can_be_loaded_from_its_own_export`

**Found by** a tester of the operator's tools.
