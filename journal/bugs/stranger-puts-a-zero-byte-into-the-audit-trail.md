# A stranger puts a zero byte into the audit trail

Security hole. Fixed.

**How it showed.** After a failed login as `admin\0x`, `to_jsonb` of the trail failed for as long as the row was kept, and psql showed the name as `admin`.

**Cause.** The trail took names, objects and errors as they came.

**Fix.** It replaces each zero byte by U+FFFD.

**Test.** `tests/test_watching.py::test_a_stranger_puts_no_zero_byte_into_the_trail`

**Found by** a tester of the operator's tools.
