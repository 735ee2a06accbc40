# An export to an odd key leaves a record that is never cleaned

Broken promise (m2h). Fixed.

**How it showed.** An export to `a//b.csv` in a bucket failed, and the cleaner then warned at each try.

**Cause.** The key was first parsed after the export had committed its record. The cleaner could not parse it either.

**Fix.** The key is checked before that.

**Cost.** A record that an earlier build left still stays.

**Test.** `test_an_export_to_an_odd_key_is_refused_before_it_begins` in `tests/test_doubled_slashes.py`

**Found by** the outside test of clients and connectors.
