# A rename and the undoing of a creation lack the guard that drops have

Lost data. Fixed.

**How it showed.** A transaction read an attached table and renamed it, just after another engine's append. The coordinator died before its second look, and the row stayed under the name that dbt drops next.
And where a catalog creates a table that it was asked to stage, we dropped that table with a row that had just come.

**Cause.** The rename went straight to the new name, with no record in the root. The drop after staging looked first, and then dropped without a condition.

**Fix.** Both set the table aside [as a drop does](drop-takes-another-engines-write.md). An empty table that needs no commit is now kept as the catalog made it.

**Cost.** One more rename, and one commit at home. A catalog that ignores staging and cannot rename is left with the empty table, and the error says so.

**Test.** `tests/test_attached_drops.py::test_a_successor_undoes_a_rename_that_was_not_checked` and the one after it.

**Found by** a reading of the fix of kn6.
