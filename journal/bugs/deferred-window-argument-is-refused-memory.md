# A wide argument of `lead` is refused memory if it fails for a row that nobody reads

Broken promise. Fixed.

**How it showed.** `lead(repeat('x', 60000) || 10 / (n - 1))` got 53200, "concatenation needs 9 MiB and can have 8 MiB".

**Cause.** Once an argument has failed, a window computes it only for the rows that are read. It did so for a whole batch at once, however wide the results.

**Fix.** It then answers one row, and goes on with as many as the last answers show to fit in a batch.

**Test.** `tests/test_wide_and_uneven.py::test_a_wide_argument_of_lead_that_fails_for_a_row_which_nobody_reads`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
