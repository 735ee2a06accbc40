# An earlier refresh committed over a later one

Wrong answer (h1b). Fixed.

**How it showed.** An open refresh had gained a row. Another session deleted that row from the source, and refreshed. The first then committed, and the view had the row.

**Cause.** The later refresh found the files of the last checkpoint, and committed nothing that the earlier one could conflict with.

**Fix.** It commits an empty exclusive version if the view is claimed, or has been written since its snapshot. We did not make it always do so, since a frequent refresh would push out the view's history.

**Cost.** In a block, or beside any `REPEATABLE READ` block that may write, such a refresh makes a version. Two in overlapping blocks conflict, as they do without reuse.

**Test.** `tests/test_reuse.py::test_an_earlier_refresh_does_not_undo_a_later_one_that_had_nothing_to_do`

**Found by** the outside test of jobs and maintenance at b27f5502.
