# A restore that cut another tool's file short is accepted, and the next lost disk loses the table

Lost data. Fixed.

**How it showed.** Two stores were put back from a backup, and one copy of a file that PyIceberg wrote had half its length. The start compared the stores and left it. When the other disk was replaced, the half was copied over.

**Cause.** Other tools may use a name twice, so between two stores that are not behind, different sizes were ignored for such names, and for the audit trail.

**Fix.** If the sizes differ, the contents are compared. A copy that is only the beginning of the other counts as missing, whichever store is behind.
Two files that merely share a name are still told apart only by which store is behind.

**Cost.** Such files are read from both stores before they are copied.

**Test.** `tests/test_catching_up.py::test_another_tools_file_that_a_restore_cut_short_is_copied_again`

**Found by** a tester of an earlier fix.
