# An `UPDATE` cuts a value that another program wrote in another column

Lost data. Partly fixed.

**How it showed.** pyiceberg, which knows of no length, appended `'abc  '` and `'abcde'` to a `varchar(3)`. `SET k = 1` cut the first to `'abc'`, and failed on the second.

**Cause.** [Limits](column-accepts-more-than-its-type.md) were applied to every column of a changed row.

**Fix.** They are applied only to the columns that the statement assigns.

**What is left.** The rows of all clauses of a `MERGE` are written together, and the writer applies a limit to a whole column. So if one clause assigns it, as an `INSERT` does, the old values of the others are checked too.
A limit for each clause would have to be an expression in the plan. That was not built.

**Test.** `tests/test_stored_values.py::test_a_longer_value_from_another_program_outlasts_a_change_of_another_column`, and for what is left,
`tests/known_issues/test_values.py::test_a_merge_that_also_inserts_keeps_a_longer_value_from_another_program`

**Found by** a tester of an earlier fix.
