# `ORDER BY` is dropped over the elements of a single array

Wrong answer. Fixed.

**How it showed.** `SELECT x FROM unnest(ARRAY[3, 1, 2]) x ORDER BY x` gave 3, 1, 2. The fuzzer found it.

**Cause.** The pass that removes needless sorts asked whether the input of the `unnest` was sorted. A single row is sorted by anything, but
the key was an element, which that row does not have.

**Fix.** Only keys that the input has are asked of it.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
