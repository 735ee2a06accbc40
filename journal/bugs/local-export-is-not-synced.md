# An export to a local folder is acknowledged before it is synced

Lost data. Fixed.

**How it showed.** It was found by reading. A loss of power just after the export could have left empty files.

**Cause.** Neither the files nor their folders were synced.

**Fix.** Both are, before a write, an upload or a copy returns.

**Cost.** A local export waits for the disk.

**Test.** `tests/test_exports.py::test_a_local_export_syncs_its_files_and_their_folder`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
