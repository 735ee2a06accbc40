# A session in `CET`, `EET`, `WET` or `MET` has no summer time

Lost data. Fixed.

**How it showed.** Times were stored and shown an hour off for half of the year.

**Cause.** The setting was looked up as a timestamp's text is, where those names are fixed offsets.

**Fix.** The setting is a place or an offset, and never an abbreviation.

**Cost.** `PST`, `IST` and their like are refused as the setting, as in PostgreSQL.

**Test.** `tests/test_stored_values.py::test_a_session_in_cet_has_summer_time`

**Found by** the outside review of 5eb2023.
