# A repeated key of a `RANGE` window, and the ordinality of a very wide series, fail

Broken promise. Fixed.

**How it showed.** `ORDER BY k, k RANGE 1 PRECEDING` was said to have two keys. `generate_series` from the least `bigint` to the greatest overflowed in `WITH ORDINALITY`.

**Cause.** A window kept its repeated keys. The ordinal is computed from the distance to the start, which need not fit a `bigint`.

**Fix.** Repeated keys are dropped, and such a distance is a decimal.

**Test.** `crates/sql/tests/logic/frames.slt` and `numbers.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
