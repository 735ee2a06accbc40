# Outside UTC, rows with a `timestamptz` could not be changed

Broken promise. Fixed.

**How it showed.** `UPDATE`, `DELETE`, `MERGE` and `OPTIMIZE` failed with 22023 in every session that had another zone, as those of JDBC do.

**Cause.** The query that rewrites files was bound as one for a client, so its columns came out in the session's zone.

**Fix.** It is bound with the table's types, as an `INSERT` is.

**Test.** `tests/test_changes.py::test_rows_that_have_a_timestamptz_can_be_changed_in_any_time_zone`

**Found by** the outside review of 5eb2023.
