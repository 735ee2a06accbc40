# `FOR UPDATE` is accepted in a read-only transaction, and `DISCARD ALL` in any

Broken promise. Fixed.

**How it showed.** PostgreSQL refuses both. Here the first protected nothing, and a `ROLLBACK` undid only a part of the second.

**Cause.** Neither statement looked at the block that it ran in.

**Fix.** They fail with PostgreSQL's 25006 and 25001.

At first that also refused `EXPLAIN` of such a query, and one of a temporary table. Neither takes a lock now.

**Test.** `tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused` and `test_a_read_only_transaction_may_explain_a_lock_and_lock_its_own_temporary_table`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
