# `--restore-revision` that is left in place gives up writes a second time

Lost data. Fixed.

**How it showed.** A store fell back to the same backup again, and all that was written since the restore was given up in silence.

**Cause.** The option named the backup's revision, which is the same each time.

**Fix.** It names the latest revision that is given up. A restore moves the revision past every earlier one, so that number cannot come
again.

**Cost.** The option's number has another meaning. The refusal's hint still gives it.

**Test.** `tests/test_old_disks.py::test_a_backup_is_restored_only_by_naming_its_revision`

**Found by** the outside review of 5eb2023.
