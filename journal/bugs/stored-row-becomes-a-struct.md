# A row that an earlier version stored becomes a struct

Wrong answer. Fixed.

**How it showed.** After an upgrade, a stored `ROW(1, 'a')` read `{"c0":1,"c1":"a"}`, and had no `.f1`. Flight clients got other names for its members.

**Cause.** [A row's members got new names](struct-with-c0-is-taken-for-a-row.md), and the old ones came to mean a plain struct.

**Fix.** Each column that now comes to hold a struct of `c0`, `c1` and so on is marked, whoever makes it. In a column of the cluster's own tables that
has no mark, such a struct is read as a row, as it always was. Flight gets the old names.

**Cost.** The property `crossdock.numbered-struct.ID`. Files and other catalogs have no marks, so a row that an earlier version wrote there is the struct that others see too.

**Test.** `tests/test_types.py::test_a_row_that_an_earlier_version_stored_is_still_a_row`, and the tests on either side of it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
