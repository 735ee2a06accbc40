# Loads, ingestion and Flight's parameters drop nanoseconds, and accept zero bytes in text

Lost data. Fixed.

**How it showed.** A timestamp of 1.000000001 s was stored as 1 s. Text with a zero byte, which SQL and `COPY` refuse, was stored.

**Cause.** Arrow data was first cast to the engine's own types, and only then checked, so what that cast dropped was never seen.
Its strings were not searched for zero bytes.

**Fix.** The data is checked as it arrives, at every depth: for nanoseconds, for a time of day in a 64-bit date, and for zero bytes.
Data that counts in nanoseconds and has none, as pandas' usually does, is taken as before. So is any for a column that declares
fewer digits. Keeping nanoseconds would need version 3 of Iceberg's format.

**Cost.** A Parquet file that has nanoseconds now needs `crossdock load --drop-nanoseconds`, and a client must round such times before it
sends them. Text with a zero byte cannot be loaded. A load reads 96-bit timestamps twice.

**Test.** `tests/test_stored_values.py::test_arrow_data_that_no_column_can_hold_is_refused`,
`tests/test_loading_values.py::test_a_load_drops_nanoseconds_only_when_told_to`,
`tests/test_loading_values.py::test_a_load_refuses_a_zero_byte_in_text`

**Found by** the outside review of 5eb2023.
