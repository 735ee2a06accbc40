# A cursor gives rows after its right was revoked

Broken promise. Fixed.

**How it showed.** `FETCH` went on after a `REVOKE` or a demotion, though those are to reach the next statement. A cursor `WITH HOLD` can stay open for days.

**Cause.** Rights were checked only by `DECLARE`.

**Fix.** Each `FETCH` checks them again, for the relations that still exist. An administrator's cursor ends with that role. PostgreSQL lets both go on.

**Test.** `tests/clients/test_rights.py::test_a_revocation_reaches_the_next_fetch`, `test_a_cursor_outlasts_its_table`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
