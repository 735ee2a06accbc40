# Catching up deletes the last copy of a live file

Lost data. Fixed.

**How it showed.** A data file vanished from one store's folder, and reads used its second copy. Later the other store came back one commit behind. Its copy was deleted as waste.

**Cause.** A file that an up-to-date store lacks was taken to have been deleted on purpose. Nothing asked whether a table names it.

**Fix.** The table's manifests now decide. A file that some version needs is copied back, and so is any of a table that cannot be read.

**Cost.** Catching up reads the manifests of each table that has such files. Nothing looks for a vanished copy while all stores are up to date.

**Test.** `tests/test_catching_up.py::test_a_live_file_that_only_an_old_disk_still_has_is_not_taken_for_waste`

**Found by** a tester of the core.
