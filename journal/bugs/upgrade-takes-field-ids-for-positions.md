# The upgrade fails a view whose table was replaced by one of the same shape

Broken promise. Partly fixed (kn57).

**How it showed.** A table of a7173281 lost a column, was given a view with a natural join, an outer name or a numbered key, and was replaced. After the upgrade the view fails until it is created again.

**Cause.** `fits_table` in `session/src/upgrade/notes.rs` takes field ids for positions.

**Fix.** The old notes do not say whether a gap in the ids is a dropped column or an unread one, and a wrong guess could show hidden rows.
The view is now kept where that makes no difference: the new table has just the columns that it read, in their order, and its notes are only of natural joins and whole rows.
Other views still fail.

**Test.** `tests/test_old_views.py::test_the_upgrade_keeps_a_view_whose_table_had_lost_a_column_and_was_replaced_by_its_like`

**Found by** a comparison with a7173281.
