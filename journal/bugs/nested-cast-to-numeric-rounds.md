# A cast to `numeric[]`, and `TRY_CAST` to `numeric`, round a tiny number to zero

Wrong answer. Fixed.

**How it showed.** `x::numeric[]` made `{0,1}` of the text `{0.00000000000000000001,1.000000000000000001}`. So did a cast of an array of floats or of two dimensions,
a cast to a struct or a map, and `TRY_CAST`. `to_char` showed zeros past the 16th place of a quotient.

**Cause.** Only a cast whose whole type was `numeric` [looked at what it lost](numbers-too-small-to-hold-become-others.md).

**Fix.** The check goes through a value at every depth, and fails as it does for a single one. An array of decimals keeps its scale, and `TRY_CAST` uses the usual cast
for every value that is a number. `to_char` reads the exact form if its template has that many places.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md).

**Test.** `crates/sql/tests/logic/scales.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
