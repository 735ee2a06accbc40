# One folder's name fails every query

Needless error (k2j), from the fix for [declared lengths](declared-length-of-a-files-column-is-ignored.md). Fixed.

**How it showed.** `country=unknown` under `varchar(2)` failed queries that did not read the column, or filtered that folder out. So did two names that would become one value.

**Cause.** Both were checked when the files were listed.

**Fix.** A scan checks the value when it takes it from a file's folder.

**Cost.** None. A name that is no value of the declared type at all still fails every query, as it always did.

**Test.** `test_a_refused_name_of_a_folder_fails_only_its_readers` in `tests/test_declared_limits.py`

**Found by** the outside test of files at a7c98394.
