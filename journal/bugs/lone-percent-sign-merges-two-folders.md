# A lone percent sign merges two folders

Wrong answer (k2m). Fixed.

**How it showed.** `who=100%` and `who=100%25` gave one value.

**Cause.** A `%` that begins no escape passed for decoded.

**Fix.** It counts as an escape that is not valid, so the two together are an error.

**Cost.** Such folders must be read apart, or one renamed.

**Test.** `test_a_refused_name_of_a_folder_fails_only_its_readers` in `tests/test_declared_limits.py`

**Found by** the outside test of files at a7c98394.
