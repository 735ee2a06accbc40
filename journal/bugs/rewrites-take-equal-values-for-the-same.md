# `EXISTS` with an inequality, and filters above a window, take a month for 30 days

Wrong answer. Fixed.

**How it showed.** `EXISTS (.. date + b.term = a.day AND b.amount > a.amount)` missed rows. A filter on `x::text` changed
`count(*) OVER (PARTITION BY x)`.

**Cause.** Each rule had its own idea of which equal values differ, or none.

**Fix.** `tree/safety.rs` has one test for that and one for whether an expression can fail. Every rule that groups early, moves a
filter past a grouping or derives one across a join asks it.

**Test.** `crates/sql/tests/logic/variants.slt`

**Found by** the outside review of 5eb2023.
