# A clause of `MERGE` saw the side that has no row

Wrong answer. Fixed.

**How it showed.** `WHEN NOT MATCHED BY SOURCE THEN UPDATE SET n = s.v` wrote nulls, where PostgreSQL refuses it. Valid statements
failed as ambiguous if a name that both sides have stood in a subquery, or if the source was a join.

**Cause.** Names were given a side by rewriting the syntax tree, outside the binder, and only some of them.

**Fix.** The rewrite is gone. The binder looks for the names of such a clause among the columns of its one side.

**Test.** `tests/test_changes.py::test_a_clause_with_one_row_sees_only_that_side_in_subqueries_members_and_joins_too`,
`tests/test_changes.py::test_a_change_that_fails_changes_nothing`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
