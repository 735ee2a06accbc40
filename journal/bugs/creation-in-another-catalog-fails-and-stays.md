# `CREATE TABLE` in another catalog ends in a plain error, and the table is there

Broken promise. Fixed.

**How it showed.** A catalog that cannot stage made the empty table at once, and a later step of ours failed. So it was if a catalog ignored the
request to stage, and then refused our drop.

**Cause.** Those steps reported their failure as if nothing had happened yet.

**Fix.** A table that is complete when it is made has no later steps. A failed drop says that the change may have been saved.

**Test.** `tests/test_attached_faults.py::test_a_creation_that_ends_in_a_plain_error_leaves_no_table`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
