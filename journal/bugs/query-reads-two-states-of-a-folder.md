# A query that names a folder or an attached table in two ways reads two states of it

Wrong answer. Partly fixed.

**How it showed.** Beside a writer, an external table and `read_parquet` of its folder gave different counts in one query. So did an attached table and its branch `main`.

**Cause.** What a snapshot has read is remembered by its whole name, with options and version. Each spelling was listed or loaded by itself, and asked anew which exports were complete.

**Fix.** The statement that takes a snapshot keeps its first listing of each URL and the first metadata of each attached table, and judges exports by the snapshot's root. Later statements go by dates, as before.
If a later pattern finds a file that an earlier one seems to have missed, the earlier is listed again, and the files that it has gained are left out of the later.

**Cost.** A second copy of each listing and of that metadata, until the statement ends. One more listing, if patterns overlap and a file has come or is hidden from one.

**What is left.** If another program deletes or replaces a file between the listings of two patterns, only the first has the old file. The query fails if it must fetch that, but not if it has what it needs already.
Adding the old file to the later listing has not been tried.

**Test.** `tests/test_exports.py::test_a_query_that_names_a_folder_in_two_ways_reads_one_state_of_it` and the one after it,
`tests/test_attached_faults.py::test_a_query_that_names_an_attached_table_in_two_ways_reads_one_version_of_it`, and expected to fail,
`tests/known_issues/test_lake.py::test_two_patterns_in_one_query_agree_about_a_file_that_another_program_deletes`

**Found by** a tester of the clients.
