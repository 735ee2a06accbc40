# A null inside an array or a row is not the greatest in descending aggregates

Wrong answer. Fixed.

**How it showed.** `arg_max(name, (x, y))`, and `percentile_disc` and `mode` with `DESC`, disagreed with `max` and `ORDER BY`.

**Cause.** A sort key's place for nulls also moved the nulls inside its values. Only `ORDER BY` made up for that.

**Fix.** The key encoder applies it to the outermost value alone, and the binder's own remedy is gone.

**Test.** `crates/sql/tests/logic/order.slt`

**Found by** the outside review of 5eb2023.
