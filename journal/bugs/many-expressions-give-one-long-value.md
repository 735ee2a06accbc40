# Hundreds of expressions that give one long value restart a worker, or the coordinator

Crash. Fixed.

**How it showed.** `SELECT DISTINCT` of 400 `CASE`s that all pick one text of 3 MB restarted a worker. If it read no table, it was
[abandoned by the coordinator's allocator](coordinator-has-no-backstop.md), as were 400 windows that each give one array. Two such statements, from any user,
made the coordinator restart.

**Cause.** Only functions that allocate were counted, and columns that were named twice. A result that shares its argument's bytes was free, until the next operator copied each.
A window bounded how many rows it answered at once, but not the answers for one row.

**Fix.** All of a projection's computed results but the largest must fit in its room, whatever they share. A window reserves answers that are large together.

**Test.** `tests/test_coordinator_memory.py::test_one_long_value_that_hundreds_of_expressions_give_is_counted_for_each`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
