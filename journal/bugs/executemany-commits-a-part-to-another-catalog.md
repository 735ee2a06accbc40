# A failed `executemany` over Flight SQL leaves its first rows in another catalog

Broken promise. Fixed.

**How it showed.** The second row of parameters failed, and the first stayed in the attached table. Nothing said so, and a retry would add it again.

**Cause.** Each insert into another catalog commits by itself, and Flight SQL has no way to carry the warning that says so.

**Fix.** Such a statement is refused, before it runs, if it has several rows of parameters.

**Cost.** Those rows must go in one `INSERT`.

**Test.** `tests/test_attached.py::test_executemany_over_flight_leaves_no_part_of_its_rows_there`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
