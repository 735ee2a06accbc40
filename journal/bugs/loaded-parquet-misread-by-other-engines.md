# Other engines misread the Parquet files that were loaded

Wrong answer. Fixed.

**How it showed.** Spark read a timestamp of nanoseconds as the year 56315 and missed large unsigned integers. PyIceberg
could not read some tables at all.

**Cause.** A file was stored as it came if our own reader could convert it. Other readers take its types for Iceberg's.

**Fix.** A file is copied only if its types, its layout of lists and maps, its calendar and its field ids are Iceberg's
(`datafile/src/import.rs`). Any other is encoded again by the client. The coordinator checks the same.

**Cost.** Such a file loads at the speed of encoding, and gets our row groups. An older `crossdock load` is refused for it.
Files that were loaded before [are rewritten by maintenance](earlier-loads-stay-misread.md).

**Test.** `tests/test_spark.py::test_spark_reads_a_loaded_file_as_we_do_whatever_its_types`,
`tests/test_loading_values.py::test_pyiceberg_reads_what_was_loaded`,
`tests/test_spark.py::test_spark_reads_a_folders_column_of_a_loaded_file_that_has_field_ids`

**Found by** the outside review of 5eb2023.
