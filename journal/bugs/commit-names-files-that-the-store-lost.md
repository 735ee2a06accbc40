# A commit is acknowledged although its files went with a disk that was put back

Lost data. Fixed.

**How it showed.** The only store went back a few seconds during a write. `COMMIT` succeeded, and every later read of the table gave
XX001.

**Cause.** Only the root's revision was compared, and data files are written without changing it.

**Fix.** A commit first checks that every new file is on each store that should hold it. A store puts a random number, chosen at each
start, into the ETags under `catalog/`, so the swap of the root fails if the store has restarted since that check, which is then made
again.

**Cost.** One `HEAD` for each copy of each new file. A single S3 bucket is not checked. The root gains `incarnation`.

**Test.** `tests/test_old_disks.py::test_a_commit_is_refused_if_a_store_went_back_to_before_its_files_were_written`

**Found by** the outside review of 5eb2023.
