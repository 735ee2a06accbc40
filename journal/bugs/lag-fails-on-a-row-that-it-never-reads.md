# `lag` fails on a row whose value it never reads

Broken promise. Fixed.

**How it showed.** `lag(1 / x)` failed with "division by zero" though only the last row had a zero. PostgreSQL answers. So it was with `lead`, the
default of either, `first_value`, `last_value` and `nth_value`, and with an aggregate of a row that is in no frame.

**Cause.** A window computed every argument for every row as it arrived.

**Fix.** It still does until one fails. From then on it computes such arguments only for the rows that are read. To do that from the start would
lose the bound on memory that computing them in slices gives.

A subquery in the argument was a join below the window, and so ran for every row. If it can fail, the window now fetches the columns that it reads,
and it runs above the window: `lag(f(x))` becomes `f(lag(x))`, for the rows that have a neighbour. That join mixed up rows which used to leave in the window's
order, so a sort now restores it after any subquery above a single window without partitions.

**Cost.** That sort, unless the query has an order of its own.

**Test.** `crates/sql/tests/logic/frames.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
