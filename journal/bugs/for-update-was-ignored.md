# `FOR UPDATE` was ignored in a view and at the head of a pipeline, and did not exclude another

Lost data. Fixed.

**How it showed.** An update was lost after such a read. Two transactions that both locked a row and wrote to another table both committed.

**Cause.** Only a statement's own clause was seen, and only inside a block, which a pipeline began at its first change. A lock left no trace
for others to conflict with.

**Fix.** A pipeline is a block from its first statement. The clause reaches the tables below a view, and is obeyed in a view that an
earlier version stored. It is refused in a new view, and on tables that are kept elsewhere. The commit of a `FOR UPDATE` gives the table's pointer a new revision, which fails everyone else who watches it. That of a `FOR SHARE` does not.

**Cost.** Two transactions that lock different rows of one table now conflict even if neither writes to it.

**Test.** `tests/test_transactions.py::test_for_update_protects_a_read_at_the_head_of_a_pipeline_and_is_refused_in_a_view`,
`tests/test_old_views.py::test_for_update_is_obeyed_in_a_view_that_an_earlier_version_stored`,
`tests/test_transactions.py::test_the_second_of_two_transactions_that_conflict_changes_nothing`

**Found by** the outside review of 5eb2023.
