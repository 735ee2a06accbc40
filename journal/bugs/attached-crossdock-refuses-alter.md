# An attached Crossdock refuses `ALTER TABLE` and `COMMENT`

Plain use (j2g). Fixed.

**How it showed.** Changes of columns and properties, and `OPTIMIZE ... ORDER BY`, failed with "can be changed only by SQL".

**Cause.** Our Iceberg catalog refused every change to a `crossdock.` property, and our own client sets them.

**Fix.** `own_properties.rs` lists what a client may change. Anyone who may alter the table may set what changes no answer, and the types of columns that they add.
Only an administrator may set a default, which is unchecked SQL that runs for other users, or change what an existing column's values mean. A materialized view's query stays closed.

**Cost.** None. Other users run those two statements in the cluster that has the table.

**Test.** `test_a_table_of_another_crossdock_can_be_altered` in `tests/test_attached_changes.py`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
