# A write ended in a plain error, and landed

Lost data. Fixed.

**How it showed.** The first try of a commit was delayed and its connection cut. The second got 507 or 403, which the client was told. The
first then landed.

**Cause.** `put_if` reported doubt only if the last try was a conflict.

**Fix.** Any failure after a try without an answer is reported as unknown, and so says that the change may have been saved.

**Test.** `tests/test_commits_in_doubt.py::test_a_write_whose_first_try_may_still_land_says_so`

**Found by** the outside review of 5eb2023.
