# Files with a declared `timestamptz` cannot be read outside UTC

Broken promise. Fixed.

**How it showed.** The query failed with `relation "read_files" does not exist`.

**Cause.** The declared types are part of the table's name, and had the session's zone only while binding.

**Fix.** They are always in UTC, as a stored table's are.

**Test.** `tests/test_files.py::test_a_declared_timestamptz_is_read_in_any_time_zone`

**Found by** the outside review of 5eb2023.
