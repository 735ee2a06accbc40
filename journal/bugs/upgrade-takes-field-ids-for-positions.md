# The upgrade fails a view whose table was replaced by one of the same shape

Broken promise. Open.

**How it showed.** A table of a7173281 lost a column, was given a view with a natural join, an outer name or a numbered key, and was replaced. After the upgrade the view fails until it is created again.

**Cause.** `fits_table` in `session/src/upgrade/notes.rs` takes field ids for positions.

**Fix.** None. The old notes do not say whether a gap in the ids is a dropped column or an unread one, and a wrong guess could show hidden rows.

**Test.** `tests/known_issues/test_views.py::test_the_upgrade_keeps_a_view_whose_table_had_lost_a_column_and_was_replaced_by_its_like`

**Found by** a comparison with a7173281.
