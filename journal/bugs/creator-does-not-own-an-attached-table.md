# Whoever creates a table in an attached catalog cannot read it

Broken promise. Fixed.

**How it showed.** A user with `CREATE` on an attached schema made a table, and could not read, fill, grant or drop it. The documents say that
whoever creates something owns it.

**Cause.** No owner was recorded for attached schemas and tables.

**Fix.** The creator is recorded once the other catalog has the object. An owner by name alone would own whatever another engine later put under that
name. So a table's UUID is recorded too, and its rights end when a read, an insert or a drop finds another there.

**Cost.** Each creation takes one more request and one more commit of the root, which gains the member `table_uuid`. If that commit fails, the statement
warns that there is no owner. An insert or a drop that rests on the table's own rights takes one more request.

**Test.** `tests/test_attached_faults.py::test_whoever_creates_something_owns_it_until_another_engine_replaces_it` and `test_an_old_snapshot_can_create_a_table_and_grant_it`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
