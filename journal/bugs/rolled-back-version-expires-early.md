# A version that was current a moment ago expires in spite of `keep_seconds`

Lost data. Fixed.

**How it showed.** Another tool rolled a table back to an old version. After one more write that version was gone.

**Cause.** A version was taken to have been current from its own date until that of the next by number. That is false after a rollback, and beside
other branches.

**Fix.** The table's log says which versions were current when. The parent of each recent version is kept too.

**Test.** `tests/test_clocks.py::test_a_version_that_a_table_was_rolled_back_to_is_kept_for_its_time`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
