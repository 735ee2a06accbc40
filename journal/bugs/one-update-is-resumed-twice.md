# One `UPDATE` is offered for resuming under two ids, and both commit

Wrong answer. Fixed.

**Who found it.** The outside test of tables at a3f88f76 (tb8).

**How it showed.** An `UPDATE` was resumed, and the coordinator crashed again as it began to write its new rows. The successor listed two queries, and `v = v + 1` was applied twice.

**Cause.** An open folder proves that its statement has not committed. This statement had two, each named by the checkpoint of another query, and the successor inherited both.

**Fix.** A footprint names its statement's first shared write, which lasts through resuming and adoption. Of checkpoints that agree in it, only the latest becomes an orphan.
The other folders then have no writer, and any commit closes them. A statement also lets go of an inherited folder that it has not used before it commits.

**Cost.** The work of a statement's earlier query may be done again.

**Test.** `test_one_update_can_be_resumed_only_once` in tests/test_resuming.py. It puts the first checkpoint back, since the race with the sweep did not show the bug every time.
`test_an_update_takes_effect_once_after_two_crashes` has the case as it was found.
