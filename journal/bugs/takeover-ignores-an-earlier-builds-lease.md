# A coordinator of 5eb2023 answers without its successor's write

Wrong answer. Fixed.

**How it showed.** A session at the old coordinator read a table without the row that the new build had acknowledged.

**Cause.** 5eb2023 trusts a check of its epoch for 1.5 s, as a7173281 does for some answers. Both count on their successor to wait, and that wait was removed together with the trust.

**Fix.** A takeover waits 1.6 s while the root is marked as being upgraded. The mark outlasts a crash, so a second successor waits too.

**Cost.** 1.6 s, once.

**Test.** `tests/test_earlier_coordinators.py::test_nothing_is_committed_while_an_earlier_build_may_answer_from_memory`.

**Found by** the outside test of backups at a3f88f76.
