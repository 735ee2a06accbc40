# A local time in Parquet is read as UTC

Wrong answer. Fixed.

**How it showed.** With `columns => 'at timestamptz'`, 10:00 was in the session's zone if the file was CSV, and in UTC if it was Parquet.

**Cause.** The decoders only gave the values another label, and knew no zone.

**Fix.** The column carries the session's zone, in which a file's local times are read. Timestamps of 96 bits are instants, and stay as they are.

**Cost.** Outside UTC, a filter on such a column skips no row group.

**Test.** `tests/test_file_values.py::test_a_local_time_in_parquet_is_in_the_sessions_time_zone`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
