# A query that names a folder or an attached table in two ways reads two states of it

Wrong answer. Fixed.

**How it showed.** Beside a writer, an external table and `read_parquet` of its folder gave different counts in one query. So did an attached table and its branch `main`.

**Cause.** What a snapshot has read is remembered by its whole name, with options and version. Each spelling was listed or loaded by itself, and asked anew which exports were complete.

**Fix.** A snapshot keeps its first listing of each folder and the first metadata of each attached table. A statement collects its patterns first, also from views, and lists the outermost
before any is pinned. All are then answered from [those listings](../one-state-of-a-folder.md).

**Cost.** A second copy of each listing and of that metadata, for as long as the snapshot lasts.

**Test.** `tests/test_exports.py::test_a_query_that_names_a_folder_in_two_ways_reads_one_state_of_it` and the one after it,
`tests/test_attached_faults.py::test_a_query_that_names_an_attached_table_in_two_ways_reads_one_version_of_it`

**Found by** a tester of the clients.
