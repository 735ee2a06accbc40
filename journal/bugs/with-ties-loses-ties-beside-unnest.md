# `WITH TIES` gives no ties beside a set-returning function

Wrong answer. Fixed.

**How it showed.** `SELECT k, unnest(list) FROM t ORDER BY k FETCH FIRST 1 ROW WITH TIES` gave one row.

**Cause.** Ties were judged by the plan's order, which also holds the hidden place of each element.

**Fix.** They are judged by the keys that were written.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
