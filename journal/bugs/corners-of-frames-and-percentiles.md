# `RANGE` offsets, `ntile` and percentiles differ from PostgreSQL in corners

Wrong answer. Fixed.

**How it showed.** An offset for a `real` key was rounded to `real`. Days counted in an offset for a `time`. Infinity less
infinity reached only one way. `ntile` gave null to a whole partition whose first argument was null. A null array of fractions
gave `{}`. A fraction that was a key of `ROLLUP` was not null in the total.

**Cause.** Each was written from the usual case.

**Fix.** Each follows PostgreSQL, except the last, which is refused.

**Test.** `crates/sql/tests/logic/frames.slt`

**Found by** the outside review of 5eb2023.
