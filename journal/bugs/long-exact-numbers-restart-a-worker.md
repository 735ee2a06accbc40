# Exact numbers with hundreds of digits restart a worker

Crash. Fixed.

**How it showed.** Ten sums of quotients that were rounded to 400 places, in 300,000 groups, restarted a worker of 256 MiB.
Two hundred columns of such quotients were stopped only by the watchdog.

**Cause.** A total was counted at 48 bytes whatever its length, and the results of exact arithmetic were not counted at all.

**Fix.** Both count what a number takes beyond a usual one, so the aggregation spills and the expressions are computed for fewer rows at a time.

**Test.** `tests/test_wide_and_uneven.py::test_numbers_with_hundreds_of_digits_are_counted_at_their_size`, and
`long_exact_totals_are_counted_at_their_size` in `crates/expression/tests/expression/sums.rs`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
