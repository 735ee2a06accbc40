# Flight SQL sends the values that a view turned into nulls

Security hole. Fixed.

**How it showed.** A view showed `pay + CASE WHEN NOT is_secret THEN 0 END`. Its reader asked over Flight for `ARRAY[pay]`, and found the hidden pay
in the result's buffer, under the null. An array's subscript that is out of range left another row's element there.

**Cause.** Arrow's kernels leave any value under a null, and Flight sends whole buffers. The exchange drops such values from plain columns, but not
from lists and structs.

**Fix.** A nested column is cleared under its nulls, at every depth, before it is sent.

**Cost.** One more copy of each nested column that has nulls.

**Test.** `tests/clients/test_rights.py::test_a_flight_result_holds_nothing_under_its_nulls`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
