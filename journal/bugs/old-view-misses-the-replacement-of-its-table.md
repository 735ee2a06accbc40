# A view of an earlier version misses the replacement of what it reads

Security hole. Partly fixed.

**How it showed.** After an upgrade, a table was rebuilt without a column, or with its columns in another order, and an old view silently read others.
A user who might insert and delete in a schema put a table in the place of an old materialized list, and an old view showed them the rows that it hid.

**Cause.** An old view has only its text. It was [told what it reads](stored-queries-followed-names-and-positions.md) before a change of columns, but not before a drop or a rename,
and it was never told which of its sources are materialized views.

**Fix.** It is told both, also before any statement or Iceberg request that drops, replaces or renames a source. Two transactions that tell a view the same do not conflict.
A first version went by the raw text, so it missed the old views above those, and a view whose catalog was away held up drops of tables that it did not read.

**Cost.** A coordinator's first drop or rename reads every table's metadata, to find the old materialized views, as its first `ALTER TABLE` already did.
Until an old view has been told, a drop of one of its sources fails while another is away, and conflicts with a concurrent drop or replacement of that view.

**What is left.** Nobody tells an old view before a table of an attached catalog is replaced. No fix was tried: that happens without this coordinator.

**Test.** `tests/test_stored_sql.py::test_a_view_of_an_earlier_version_notices_however_what_it_reads_is_replaced`, and the four after it.
Still open: `tests/known_issues/test_views.py::test_an_old_view_notices_that_an_attached_table_has_been_replaced`

**Found by** a tester of the operator's tools.
