# Another tool's new table has rows before it was committed

Wrong answer (kn25). Fixed.

**How it showed.** `FOR TIMESTAMP AS OF` gave the rows of a table that PyIceberg had staged, for a time at which no query could find the table.

**Cause.** Only snapshots of existing tables were dated by their commit. A staged table's kept the client's date.

**Fix.** They are dated by the commit too.

**Cost.** None.

**Test.** `tests/test_commit_dates.py::test_a_table_that_another_tool_has_staged_has_no_rows_before_its_commit`

**Found by** reading the code for kn25, which the outside review of known issues at a3f88f76 had listed.
