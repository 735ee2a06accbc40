# A full or failing local folder is reported as an error of configuration

Broken promise. Open.

**How it showed.** An export to a full folder failed with F0000, not 53100. So did a read that the disk failed.

**Cause.** Every error of a local folder, other than a file that is missing or exists, gets that one kind.

**Fix.** None has been tried. The system's error number tells them apart.

**Test.** `tests/known_issues/test_outages.py::test_an_export_to_a_full_folder_says_that_the_disk_is_full`
