# Views and defaults that an earlier version stored are still read in their reader's zone

Wrong answer. Open.

**How it showed.** A time without a zone in such a view, materialized view or `DEFAULT` is another moment for a user in another zone.

**Cause.** Its author's zone was never stored: not in the root, the table's properties or the audit trail.

**Fix.** None can restore it. Taking UTC would change the answers of a team that works in one other zone, for whom they are right today.
Refusing would break the same views. To settle the zone, create the view again or set the default again.

**Test.** `tests/known_issues/test_views.py::test_a_literal_in_an_old_view_is_one_moment_for_all_readers`
