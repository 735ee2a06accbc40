# A view of an earlier version misses the replacement of what it reads

Security hole. Fixed.

**How it showed.** After an upgrade, a table was rebuilt without a column, or with its columns in another order, and an old view silently read others.
A user who might insert and delete in a schema put a table in the place of an old materialized list, and an old view showed them the rows that it hid.

**Cause.** An old view has only its text. It was [told what it reads](stored-queries-followed-names-and-positions.md) before a change of columns, but not before a drop or a rename,
and it was never told which of its sources are materialized views.

**Fix.** [The upgrade](../upgrading-the-catalog.md) resolves every old view. An earlier fix did so just before each statement that changed a source,
which cannot work for a table of an attached catalog.

**Test.** `tests/test_old_views.py::test_a_view_of_an_earlier_version_notices_however_what_it_reads_is_replaced`, and the four after it.
`tests/test_old_views.py::test_an_old_view_notices_that_an_attached_table_has_been_replaced`

**Found by** a tester of the operator's tools.
