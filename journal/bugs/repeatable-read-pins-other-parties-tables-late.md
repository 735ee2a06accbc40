# `REPEATABLE READ` sees an attached table or a folder as it is when first read, not at the first statement

Broken promise. Open.

**How it showed.** A transaction begins and runs a query. Another party appends to an attached table, and the transaction's first
read of that table has the new rows. Later reads repeat it.

**Cause.** The snapshot is a root of our own catalog, which says nothing of other parties' tables.

**Why it is open.** A folder has no earlier versions, and the REST protocol has no snapshot of a whole catalog. Loading every attached
table at the first statement would still not be one moment. What is left is to go back by the times in the table's log. Those come from
each writer's clock, and are taken before its commit. A clock that is ahead would hide a write that was acknowledged before the transaction
began, which is worse, and one that is behind would change nothing. Failing by those times would refuse every long report on a busy table.
To fix the moment, name all such tables in the transaction's first query.

**Test.** `tests/known_issues/test_lake.py::test_repeatable_read_sees_an_attached_table_as_it_was_at_the_first_statement`
