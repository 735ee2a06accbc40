# `CASE` of a row does not match a row with the same nulls

Wrong answer. Fixed.

**How it showed.** `CASE (1, NULL::int) WHEN (1, NULL::int) THEN 1 ELSE 2 END` gave 2. `ROW(1) IN (ROW(1), ROW(2))` was an error.

**Cause.** The operand was compared field by field, as two written rows are. To PostgreSQL it is one value. `IN` took a row of one field for that field, but only on its left.

**Fix.** `CASE` binds its operand as one value, so that `ROW(k)` and a table's row are treated alike. `IN` compares rows of any length, and a row may be compared with `NULL`.

**Test.** `crates/sql/tests/logic/syntax.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
