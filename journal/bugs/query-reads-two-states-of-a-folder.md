# A query that names a folder or an attached table in two ways reads two states of it

Wrong answer. Partly fixed.

**How it showed.** Beside a writer, an external table and `read_parquet` of its folder gave different counts in one query. So did an attached table and its branch `main`.

**Cause.** What a snapshot has read is remembered by its whole name, with options and version. Each spelling was listed or loaded by itself, and asked anew which exports were complete.

**Fix.** The statement that takes a snapshot keeps its first listing of each URL and the first metadata of each attached table, and judges exports by the snapshot's root. Later statements go by dates, as before.

**Cost.** A second copy of each listing and of that metadata, until the statement ends.

**What is left.** Two different patterns are still listed one after the other, so another program's new file can be in only one of them. Leaving such a file out of the later listing was tried and undone: if the other program
had moved it there, the scan lost a file that had been in its folder all along.

**Test.** `tests/test_exports.py::test_a_query_that_names_a_folder_in_two_ways_reads_one_state_of_it`,
`tests/test_attached_faults.py::test_a_query_that_names_an_attached_table_in_two_ways_reads_one_version_of_it`, and expected to fail,
`tests/known_issues/test_lake.py::test_two_patterns_in_one_query_agree_about_another_programs_new_file` and the one after it

**Found by** a tester of the clients.
