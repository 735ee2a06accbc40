# A catalog that is away holds up the cleaning after every other write outside the cluster

Broken promise. Open.

**How it showed.** An export whose client had left at its commit had no `_SUCCESS` 25 s later, while an attached catalog refused connections.

**Cause.** Each round of cleaning waits for all that are due, and those of that catalog fail one after another.

**Fix.** None has been tried. Cleanings could run on from one round into the next.

**Test.** `tests/known_issues/test_outages.py::test_a_catalog_that_is_away_holds_up_no_other_cleaning`
