# A resumed `REFRESH` commits over a later one

Wrong answer (j1b). Fixed.

**How it showed.** A refresh that gained a row died with its coordinator. The row was deleted, and another refresh was acknowledged. `RESUME QUERY` then brought the row back into the view.

**Cause.** A refresh with nothing to do commits a version only if it has a rival. Rivals were known by their claims, which end with their coordinator.

**Fix.** The root's records count too: an open write of the view, and a job that has pinned it.

**Cost.** An idle refresh adds a version while such a statement waits, or while a job reads the view.

**Test.** `test_a_resumed_refresh_does_not_undo_a_later_one_that_had_nothing_to_do` in `tests/test_resuming.py`.

**Found by** the outside test of the fix of overlapping refreshes.
