# A dangling link to a folder is passed over under a pattern

Wrong answer. Fixed.

**How it showed.** With `p/k=2` a link to a disk that was not mounted, `p/*/*.csv` and `p/**/*.csv` left its rows out without a word.

**Cause.** [The earlier fix](dangling-link-in-a-folder-is-passed-over.md) took such a link for a file, whose name did not match the whole pattern.

**Fix.** The listing fails with XX001 if the URL would have looked into a folder of that name.

**Cost.** Nothing tells what a dangling link stood for, so under `**` every one that is not hidden fails the query.

**Test.** `tests/test_file_values.py::test_a_link_to_a_folder_that_is_missing_is_not_passed_over`

**Found by** a tester of an earlier fix.
