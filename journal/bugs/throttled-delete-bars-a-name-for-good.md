# One throttled delete bars a file's name from its table for good

Broken promise. Fixed.

**How it showed.** The sweeper's first `DELETE` of another tool's file got `SlowDown`. That name was then refused, and stayed in the root until the table was dropped.

**Cause.** [Taking a 503 for no answer](write-applied-and-answered-with-503-looks-unsaved.md) also covered deletes, whose names stay barred in case they arrive late.

**Fix.** It covers only writes. A delete that was applied and answered with 503 can do no more harm. One that a gateway answers so and passes on later is not allowed for, as before.

**Test.** `tests/test_replaced_coordinator.py::test_a_name_can_be_used_again_after_its_delete_was_throttled`

**Found by** a tester of an earlier fix.
