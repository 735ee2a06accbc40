# `WITH TIES` refuses a count that is a subquery

Broken promise. Fixed.

**How it showed.** `FETCH FIRST (SELECT ..) ROWS WITH TIES` got 0A000, though the documents list both as working.

**Cause.** A computed limit only numbered its rows.

**Fix.** It ranks them too.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
