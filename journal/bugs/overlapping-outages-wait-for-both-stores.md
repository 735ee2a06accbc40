# Overlapping outages of two stores wait for both

Needless failure. Open.

**How it showed.** Of four stores, the third went, then the fourth, and the third returned. Writes waited for the fourth, although it alone was away.

**Cause.** The third cannot tell which of its files were deleted without the fourth's listing. The fourth cannot be excluded while the third is absent.

**Fix.** None was tried. The third would have to catch up separately for the files that it shares with each neighbour.

**Test.** `tests/known_issues/test_outages.py::test_writes_go_on_once_the_first_of_two_absent_neighbours_has_returned`

**Found by** a tester of outages.
