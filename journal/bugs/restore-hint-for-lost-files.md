# The refusal of an old second store offers an option that leaves tables unreadable

Lost data. Fixed.

**How it showed.** By reading the code: the hint offered `--restore-revision`, which kept the newest root, and so named files that were
gone.

**Cause.** One refusal served for an old root and for old files.

**Fix.** One old store now catches up. If both holders of some files are old, the refusal offers no option, and none overrides it.

**Test.** `tests/test_old_disks.py::test_no_option_excuses_stores_that_have_lost_both_copies_of_some_files`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
