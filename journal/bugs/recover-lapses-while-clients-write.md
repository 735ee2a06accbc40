# `crossdock recover` does nothing while clients retry writes

Outage, a regression since a3f88f76. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (j3c). The only worker was dead, and DDL still waited 30 s after the command had succeeded.

**Cause.** The word counted only if it named the coordinator's latest commit. The start of each write commits without a witness, so the word had lapsed before it was read.

**Fix.** The word counts if it names any commit since a worker last left or answered a call. That keeps the rule's purpose: an earlier word gives up no worker that leaves later.

**Cost.** None.

**Test.** `test_a_recovery_outlasts_commits_that_need_no_witness` in `tests/test_witnesses.py`.
