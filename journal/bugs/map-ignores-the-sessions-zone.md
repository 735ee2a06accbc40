# Timestamps in a map ignore the session's zone

Lost data. Fixed.

**How it showed.** In Tokyo, a `MAP(text, timestamptz)` stored them nine hours off.

**Cause.** `local_type` looked into arrays and structs, but not into maps.

**Fix.** It looks into maps too.

**Test.** `tests/test_stored_values.py::test_a_map_reads_a_timestamp_in_the_sessions_zone_as_an_array_does`

**Found by** the outside review of 5eb2023.
