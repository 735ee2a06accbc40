# A client does not see its own acknowledged write

Wrong answer. Fixed.

**How it showed.** A commit landed, a successor took over, and the store's answer was lost. The write was acknowledged, and the
client's next read lacked it.

**Cause.** The coordinator found its commit in the successor's root, and neither installed that root nor stopped trusting its last
check.

**Fix.** No read trusts an earlier check any more, so the next one finds the successor and fails with 57P01.

**Test.** `tests/test_replaced_coordinator.py::test_a_commit_that_is_found_in_the_successors_root_is_not_followed_by_a_stale_read`

**Found by** the outside review of 5eb2023.
