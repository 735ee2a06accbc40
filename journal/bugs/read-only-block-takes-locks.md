# `FOR UPDATE` is accepted in a read-only transaction, and `DISCARD ALL` in any

Broken promise. Fixed.

**How it showed.** PostgreSQL refuses both. Here the first protected nothing, and a `ROLLBACK` undid only a part of the second.

**Cause.** Neither statement looked at the block that it ran in.

**Fix.** They fail with PostgreSQL's 25006 and 25001.

**Test.** `tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused`
