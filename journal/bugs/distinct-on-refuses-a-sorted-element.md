# `DISTINCT ON` refuses an element that it is sorted by

Broken promise. Fixed.

**How it showed.** `SELECT DISTINCT ON (k) k, unnest(list) .. ORDER BY k, 2 DESC` got 0A000.

**Cause.** PostgreSQL expands the lists first if any sort key reads one. Only the keys of `DISTINCT ON` were asked.

**Fix.** Those of `ORDER BY` count too.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
