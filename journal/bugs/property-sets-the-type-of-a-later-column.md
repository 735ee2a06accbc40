# A client sets the type of a column that does not exist yet (k5h)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** A writer set `crossdock.char-length.N` for the next field id through the Iceberg catalog. A later `ADD c text` gave `character(8)`.

**Cause.** Any id past the last one counted as a new column's, and as a dropped one's too.

**Fix.** The id must have been assigned once the commit is applied. `ADD COLUMN` also clears such properties, which covers attached tables and those that were created with them.
A `character` length that SQL would refuse is ignored: padding to it failed every query with 53200.

**Cost.** None.

**Test.** `tests/test_type_properties.py`.
