# `max_scanned_mib` does not hold for CSV and JSON files

Broken promise. Fixed.

**How it showed.** A user with a limit of 1 MiB scanned 40 MB of CSV.

**Cause.** The readers of text did not count what they fetched.

**Fix.** They do, so `fetched_bytes` and its metric now include text files.

**Test.** `tests/clients/test_groups.py::test_text_files_count_as_scanned`

**Found by** a tester of the operator's tools.
