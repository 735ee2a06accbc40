# A load adds rows to a renamed table on which its user has no right

Security hole. Fixed.

**How it showed.** A user began a load into `t`. They lost `INSERT`, the table was renamed, and the load still committed into it, since they had `CREATE` on the schema.

**Cause.** The files go to the table whose folder they lie in, but the right was checked by the old name, which was now free.

**Fix.** The right is checked on the table that has that folder.

**Test.** `tests/clients/test_rights.py::test_a_load_needs_its_right_on_the_table_that_gets_the_rows_whatever_that_is_called`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
