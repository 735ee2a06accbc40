# `lag` fails on a row whose value it never reads

Broken promise. Partly fixed.

**How it showed.** `lag(1 / x)` failed with "division by zero" though only the last row had a zero. PostgreSQL answers. So it was with `lead`, the
default of either, `first_value`, `last_value` and `nth_value`.

**Cause.** A window computed every argument for every row as it arrived.

**Fix.** It still does until one fails. From then on it computes such arguments only for the rows that are read. To do that from the start would
lose the bound on memory that computing them in slices gives.

A subquery in the argument is a join below the window, and so still runs for every row. That was not attempted.

**Test.** `crates/sql/tests/logic/frames.slt`, and for what is left, `tests/known_issues/test_queries.py`
