# A test of `REPEATABLE READ` writes its files within a tick of the snapshot

Broken promise. Fixed.

**How it showed.** `test_repeatable_read_notices_local_files_that_were_deleted_or_came_with_old_dates` now and then got 40001 for
an unchanged folder.

**Cause.** The test began its transaction within `FILE_SYSTEM_TICK_MS` of writing the files. Such a date cannot prove a file older
than the snapshot, and the manual allows 40001 then.
A file written just before `BEGIN` was refused in 10 of 10 tries, and one written 30 ms before in none.

**Fix.** That test and its neighbour first wait until a new transaction accepts their files. The assertions are the same, and an
expected 40001 can now come only from the change under test.

**Cost.** None to the product.

**Test.** `tests/test_file_values.py`

**Found by** a run of CI on a fresh clone at a3f88f76.
