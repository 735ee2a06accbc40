# Four tests of vended keys were overwritten (k5a)

**Found by** the test of the fixes to attached catalogs at bd3c2388. Four pages of this journal named tests that no longer existed.

**Cause.** a6b96097 wrote its new tests to `tests/test_vended_keys.py`, a name that was in use.

**Fix.** The file is back unchanged, and the newer tests are in `tests/test_vended_settings.py`.

**Test.** All seven cases of `tests/test_vended_keys.py` still pass, so the gap hid no bug.
