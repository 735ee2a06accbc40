# An open `UPDATE` undid a rollback of its table

Lost data. Fixed.

**How it showed.** A table was rolled back through the Iceberg catalog to before a delete file, while an `UPDATE`, `DELETE` or `MERGE` that
had read it was open. The change committed, and the restored rows were gone again.

**Cause.** A draft looked only for commits with later sequence numbers, and a rollback has none.

**Fix.** A commit that moves `main` to a snapshot which does not descend from the last gives the property `crossdock.last-rollback` a new
value. A draft that read the table under another value conflicts. Following the snapshots' parents at the commit was tried first, but cannot
tell once the versions in between have expired.

**Cost.** A table that has been rolled back has that property.

**Test.** `tests/test_iceberg_commits.py::test_an_open_change_conflicts_with_a_rollback_even_after_the_versions_between_have_expired`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
