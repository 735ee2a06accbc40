# The test inside `nullif` or `CASE x` is taken for a key of grouping sets

Wrong answer. Fixed.

**How it showed.** `nullif(k, 1)` with `GROUPING SETS (k, k = 1)` gave 1.

**Cause.** Both are spelled out with `k = 1`, which then matched the key, and that is null in the set of `k`.

**Fix.** The combination is refused by name, as a cast that hides a key is. `CASE WHEN k = 1` says which is meant.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
