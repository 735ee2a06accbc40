# A lost result with a `LIMIT` fails, though the same rows can be made again

Broken promise. Fixed.

**How it showed.** `SELECT … LIMIT 1200000` of a series gave XX001 when its spool was lost while the client read it.

**Cause.** A stage that stops at enough rows kept every leading task that had finished by then. How many those were was a matter of
timing, so a second run had another output, and that might have contradicted the client's rows.

**Fix.** The stage keeps the fewest leading tasks that have enough rows.

**Test.** `tests/test_spool_faults.py::test_a_limited_result_that_is_lost_while_it_is_read_is_computed_again`, and the script `enough_rows`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
