# A `timestamptz` without an offset in a CSV or JSON file is read as UTC in any session

Wrong answer. Fixed.

**How it showed.** In Tokyo, `2020-01-01 00:00:00` in a column that was declared `timestamptz` became 09:00. `COPY FROM`, PostgreSQL
and DuckDB read it in the session's zone.

**Cause.** Such a query used to fail outside UTC. The fix for that took the zone out of the declared types, and nothing else carried it.

**Fix.** The scan's text format carries the zone. Values in folders' names are still read as UTC.

**Cost.** `TextFormat` has a new field between nodes.

**Test.** `tests/test_files.py::test_a_declared_timestamptz_without_an_offset_is_in_the_sessions_time_zone`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
