# A second store that lacks only the last write is accepted, and its right disk is then refused

Lost data. Fixed.

**How it showed.** The table gave XX001. After two more commits the latest disk was the one that had "gone back to an older copy".

**Cause.** The marks followed the commits, and the root learnt how far they had got one commit late.

**Fix.** The marks are raised first, to a number that is never used twice, and the same swap that adds the files names that number. A
store whose mark is lower catches up from the others.

**Cost.** The root and the marks gain `sequence`.

**Test.** `tests/test_catching_up.py::test_a_store_that_lacks_only_the_last_write_catches_up_whichever_disk_comes_next`

**Found by** the outside review of 5eb2023.
