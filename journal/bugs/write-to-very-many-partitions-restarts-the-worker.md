# A write to very many partitions restarts the worker

Crash. Fixed.

**How it showed.** 2.4 MB of rows in 200,000 partitions restarted a worker of 256 MiB three times, and then gave 53200.

**Cause.** The writer counted its waiting values and its open files. It left out its hash table, in which every entry had room for an
open file, the keys, the headers of the arrays, and the descriptions of finished files. It also reserved only after it had split a whole batch.

**Fix.** All of those are counted, and memory is reserved after each MiB of a batch's parts. An open file is boxed, and descriptions are
kept encoded. If they alone fill the task's share, it gets 53200 with a hint about partitions. The loop that makes room checks for a stop.

**Cost.** A write to very many partitions ends files sooner, and so may make more of them.

**Test.** `tests/test_growing_batches.py::test_a_write_to_very_many_partitions_restarts_no_worker`, and
`test_a_write_that_ends_files_to_make_room_loses_no_row` there.

**Found by** the outside test of memory under stress at a3f88f76.
