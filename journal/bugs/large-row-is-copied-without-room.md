# Rows of tens of megabytes restart a small worker

Broken promise. Fixed.

**How it showed.** On a worker of 256 MiB, `CREATE TABLE AS` of texts of 19 MB restarted the worker, and so did 16 windows over one text of 3 MB. Once
[expressions had room for such rows](sort-leaves-no-room-for-a-long-row.md), so did sorts, joins, aggregates and recursions.

**Cause.** Operators copy a batch several times without reserving the copies, which is safe only while batches are small. A batch has at least one row.

**Fix.** An operator that copies rows checks each of over 8 MiB against the task's share before it does (`operators/src/large_rows.rs`). If it refuses, the task runs
again with more memory, as usual. Reserving the copies instead would fail just when an operator is full and has to spill.

**Cost.** The limit goes by the worst case. On a worker of 256 MiB, rows of 13 to 33 MB are refused by some plans that used to get through.

**Test.** `tests/test_wide_and_uneven.py::test_rows_of_many_megabytes_are_worked_on_or_refused_before_they_are_copied`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
