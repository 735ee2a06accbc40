# A catalog that is away holds up the cleaning after every other write outside the cluster

Broken promise. Fixed.

**How it showed.** An export whose client had left at its commit had no `_SUCCESS` 25 s later, while an attached catalog refused connections.

**Cause.** Each round of cleaning waits for all that are due, and those of that catalog fail one after another.

**Fix.** Each cleaning is a task that nothing else waits for. At most 32 run for each catalog or location, and those of new records go first.
The exports of a restored backup are likewise settled all at once.

**Test.** `tests/test_attached_faults.py::test_a_catalog_that_is_away_holds_up_no_other_cleaning`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
