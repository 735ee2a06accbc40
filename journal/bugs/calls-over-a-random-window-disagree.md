# Calls over one window with `random()` in its keys each get another order

Wrong answer. Fixed.

**How it showed.** With `WINDOW w AS (ORDER BY random())`, `lead(id) OVER w` and `row_number() OVER w` did not agree.

**Cause.** The keys were computed once for each call.

**Fix.** Equal keys of the windows of one `SELECT` are one column, as in PostgreSQL.

**Test.** `crates/sql/tests/logic/order.slt`

**Found by** the outside review of 5eb2023.
