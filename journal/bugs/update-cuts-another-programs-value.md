# An `UPDATE` cuts a value that another program wrote in another column

Lost data. Fixed.

**How it showed.** pyiceberg, which knows of no length, appended `'abc  '` and `'abcde'` to a `varchar(3)`. `SET k = 1` cut the first to `'abc'`, and failed on the second.

**Cause.** [Limits](column-accepts-more-than-its-type.md) were applied to every column of a changed row.

**Fix.** A limit is applied only to the values that the statement assigns. At first the writer did that for a whole column, so if one clause of a `MERGE` assigned it,
the old values in the rows of the others were checked too. Now it is an expression in the plan, which only the rows of the assigning clauses reach.

**Cost.** Workers must know a new function, `cast.within_limit`.

**Test.** `tests/test_stored_values.py::test_a_longer_value_from_another_program_outlasts_a_change_of_another_column` and the one after it

**Found by** a tester of an earlier fix.
