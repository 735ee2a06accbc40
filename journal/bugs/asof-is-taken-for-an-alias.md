# `ASOF` before `RIGHT JOIN` or `FULL JOIN` is taken for an alias

Wrong answer. Fixed.

**How it showed.** `a ASOF FULL JOIN b ON at >= since`, which DuckDB answers with the nearest rows, gave every pair that passes the condition.

**Cause.** The word began a join only before `JOIN`, `LEFT` and `INNER`.

**Fix.** The other two kinds are refused by name.

**Test.** `crates/sql/tests/logic/extensions.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
