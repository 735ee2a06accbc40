# A commit that another catalog keeps turning away cannot be cancelled

Broken promise. Fixed.

**How it showed.** A cancel and `statement_timeout` did nothing for a minute, and `system.queries` said `finished`.

**Cause.** The commit came after the statement's query had ended.

**Fix.** The commit is a query of its own.

**Cost.** Such a statement has two rows in `system.queries`.

**Test.** `tests/test_attached_faults.py::test_a_commit_that_is_turned_away_can_be_cancelled_and_shows_as_failed`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
