# A filter skips an exported file whose folder the user named

Wrong answer. Fixed.

**How it showed.** A nightly job exported to `events/day=...`, and one night's rows had a late one of another day. Past 128 files, neither a filter for that day nor `min(day)` found it.

**Cause.** [Any file of our own exports was taken to agree with all of its folders](filter-skips-a-file-that-contradicts-its-folder.md). That holds only for those that `PARTITION_BY` made, until somebody renames them.

**Fix.** The file's name has a checksum of the folders that were named from its rows. Only those are believed, and only while it matches.

**Cost.** Such names are 17 characters longer. A filter on an earlier version's export of over 128 files reads every footer.

**Test.** `tests/test_file_values.py::test_a_filter_finds_an_exported_file_whose_folder_does_not_come_from_its_rows`

**Found by** a tester of the clients.
