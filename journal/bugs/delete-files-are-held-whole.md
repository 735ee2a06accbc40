# The coordinator held other programs' delete files whole

Memory outside every budget, and a regression of kn14's fix. Fixed.

**How it showed.** Planning the first query of a table with 30 position delete files of about 25 MB each took hundreds of MiB on the coordinator.

**Cause.** To learn which data files a delete file names, it read the whole file: eight at once for each manifest, and 32 manifests at once for each query.

**Fix.** It fetches only the column of paths, a row group at a time. Pieces of over 256 KiB share 32 MiB in the whole process, and a larger one is read alone.
One budget for whole files would have been simpler, but then one slow bucket would hold up every other table's first query.

**Cost.** One request for each large row group. A slow bucket can still hold up others if both have large columns of paths.

**Test.** `tests/test_unchecked_manifests.py::test_the_coordinator_does_not_hold_large_delete_files`

**Found by** following a lead in our list of open bugs.
