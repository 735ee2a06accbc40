# A filter misses imported timestamps of milliseconds

Wrong answer (fi3). Fixed.

**How it showed.** After Spark's `add_files`, a query showed a timestamp that no filter found.

**Cause.** The manifest's bounds were believed as microseconds. That the import leaves them in the file's unit is inferred from
the control, a file of microseconds.

**Fix.** In a table with imported files, another program's manifest is believed only for integers and dates, which have no unit.

**Cost.** In any table with a name mapping, other programs' files are skipped by time only through their partitions and footers,
so more footers are read. That was not measured.

**Test.** `tests/test_imported_files.py`

**Found by** the outside test of files at a3f88f76.
