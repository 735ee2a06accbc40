# A new attached table inherits the grants of one that was dropped

Security hole. Fixed.

**How it showed.** After `DROP TABLE lake.sales.t`, whoever had been granted the table could read the next one of that name.

**Cause.** Rights on attached tables are kept by name, and dropping one left them.

**Fix.** `DROP TABLE` removes them. We are not told when another engine replaces a table, so then they stay, unless the table was
[created here](creator-does-not-own-an-attached-table.md).

**Test.** `tests/test_attached_faults.py::test_a_new_table_does_not_inherit_the_grants_of_one_that_was_dropped`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
