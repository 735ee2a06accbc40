# A table that is rebuilt from one of its versions loses a concurrent write

Lost data (j2a). Fixed.

**How it showed.** After `BEGIN`, another session inserted a row. The transaction then replaced the table by `t FOR TIMESTAMP AS OF now()`, and committed without the row.
In an attached catalog it took `now() - interval '1 ms'`, or a read through a second attachment.

**Cause.** A read of a version was noted as a read of the present table. The only exception was a time from `now()` on, in an attached catalog. Attached reads were known by name alone.

**Fix.** A version knows the later writes of the main branch (since replaced by [revisions](../revisions-decide.md)). If another made one after the transaction began, the read is noted as out of date, wherever the table is and however the version was named.
Noting every earlier version so would forbid putting one back. Compactions and the transaction's own commits do not count. Attached reads are also found by the table's UUID.
A statement that stands alone gets a new `now()` for its next try after such a read, or it could never succeed.

**Cost.** A deliberate rebuild in a block fails with 40001 if a write falls between `BEGIN` and its read. The dates of attached commits are their writers'.
A clock that is ahead delays a rebuild by up to a minute. A commit that is dated before `BEGIN` counts as an earlier one, though `AS OF now()` then reads it.

**Test.** `tests/test_rebuilds_from_versions.py`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
