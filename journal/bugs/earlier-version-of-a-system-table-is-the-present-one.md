# An earlier version of a system table is the present one

Wrong answer. Fixed.

**How it showed.** `SELECT * FROM system.grants FOR TIMESTAMP AS OF ...` gave today's rows.

**Cause.** The look-up of a system table did not read the clause. [The fix for views](earlier-version-of-a-view-is-the-present-one.md) came after it.

**Fix.** It is refused with 42809, for `pg_catalog` and `information_schema` too.

**Test.** `tests/test_stored_sql.py::test_a_system_table_has_no_earlier_versions`

**Found by** a tester of the operator's tools.
