# A `CASE` over arrays restarts a worker

Broken promise. Fixed.

**How it showed.** One array of 160 kB in a table of under 1 MB "needed 1253 MiB". In a query that reads no table, a constant
array filled the coordinator.

**Cause.** Arrow's `take` allocates the average list for every index, nulls included. A constant was copied to every row that
chose it, with nothing counted.

**Fix.** Expressions and operators pick nested values with a `take` of our own, which allocates what the result needs. A branch
takes room before it repeats a constant, so the batch is halved. So does a subscript of a constant array.
Maps are now measured too.

**Test.** `tests/test_wide_and_uneven.py::test_a_case_that_picks_one_long_array`, `test_a_constant_array_in_a_case`.
`tests/test_coordinator_memory.py::test_a_query_that_reads_no_table_cannot_fill_the_coordinator`.

**Found by** the outside review of 5eb2023.
