# A type that doubles at each step fills the coordinator

Crash. Fixed.

**How it showed.** 32 common table expressions that each gave `{'l': x, 'r': x}` took gigabytes, and went on after a cancel. A struct 63
deep failed as a damaged block.

**Cause.** Nothing limited a type. Its parts are shared in memory, but it is walked and copied whole.

**Fix.** An expression's type may be 50 deep and have 20,000 members, and the types of a plan's columns two million together. The count
stops at the limit.

**Test.** `statements_that_are_too_deep_or_would_explode_are_refused` in `crates/sql/tests/sql/errors.rs`

**Found by** the outside review of 5eb2023.
