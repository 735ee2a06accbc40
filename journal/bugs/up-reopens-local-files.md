# `up` opens the machine's files again after a start without its store (op12)

Security. Fixed.

**How it showed.** After `DROP LOCATION this_machine`, one failed start with the store's folder away brought the location back.

**Cause.** A missing folder of the store was taken for a first start, and the mark of that outlasted the failure.

**Fix.** A start is the first only if the coordinator's folder is missing too.

**Cost.** None.

**Test.** `tests/test_local_restore.py`.

**Found by** the outside test of backups at a3f88f76.
