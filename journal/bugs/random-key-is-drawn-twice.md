# A random value that is both shown and sorted by is drawn twice

Wrong answer. Fixed.

**How it showed.** `array_agg(random() ORDER BY random())` was not sorted, and `percentile_cont(ARRAY[0.9]) WITHIN GROUP (ORDER BY random() DESC)` was
wrong. In `SELECT random(), rank() OVER (ORDER BY random())`, the rank was not that of the number beside it.

**Cause.** The key was computed apart from the argument or the item that it repeats. To PostgreSQL they are one value.

**Fix.** It is computed once, and both read it. A second item that repeats the key draws anew, as a volatile call should. PostgreSQL's sort happens to
hand it the key's value under `ORDER BY 1`, but not under `ORDER BY 1, 2` or `DISTINCT`.

**Test.** `crates/sql/tests/logic/arguments.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
