# Erasure fails in a session with another search path

Failed erasure (j1a), a regression of e9def0f3. Fixed.

**How it showed.** After `SET search_path` or `CREATE TEMP TABLE`, `expire_versions` of a table with delete files gave 0A000.

**Cause.** Its `OPTIMIZE` is made from a copy of the `CALL`, which kept the call's unqualified syntax. Resolving the names again put the `CALL` back.

**Fix.** The copy forgets that syntax, as one that is given a new query does.

**Cost.** None.

**Test.** `tests/test_erasure_beside_writes.py::test_erasure_works_with_any_search_path`

**Found by** an outside test at dbe78dcf.
