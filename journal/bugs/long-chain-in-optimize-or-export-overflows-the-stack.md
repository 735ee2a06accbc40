# A long chain of operators in `OPTIMIZE` or an export aborts the coordinator

Crash. Fixed.

**How it showed.** `OPTIMIZE nothing WHERE 1+1+1...`, from any login, overflowed the stack.

**Cause.** Only the standard kinds of statement had their height measured. Of a tree of set operations, only one branch was.

**Fix.** The measure names every kind of statement, so a new kind cannot be forgotten, and takes the true height of set operations.

**Test.** `statements_that_are_too_deep_or_would_explode_are_refused` in `crates/sql/tests/sql/errors.rs`,
`tests/clients/test_hostile_input.py::test_deep_sql`

**Found by** the outside review of 5eb2023.
