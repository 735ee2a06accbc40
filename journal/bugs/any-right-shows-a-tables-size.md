# Any right on a table showed its count of rows, and a foreign key needed none

Hole. Fixed.

**How it showed.** A user with only `INSERT` read `reltuples`, `n_live_tup`, `pg_table_size`, `system.table_versions` and the console's figures.
Anybody who could create a table could declare a key to a table that was closed to them, which then showed among that table's references.

**Cause.** Listings asked only whether a table may be known of. A foreign key is never enforced, so its table was never looked at.

**Fix.** Both need `SELECT`. Other users still see the table and its versions, with counts that are zero or null. A key to a table that does not exist yet needs `CREATE` on its schema.
Our first try left the versions out, which a user with `ALTER` needs in order to expire them.

**Cost.** None.

**Test.** `test_only_a_reader_learns_the_size_of_a_table` and `test_a_foreign_key_needs_the_right_to_read_its_table` in `tests/clients/test_rights.py`

**Found by** a tester of access.
