# `OFFSET 0` is dropped, and so keeps no condition out

Broken promise. Fixed.

**How it showed.** A condition on a subquery with `OFFSET 0` failed on rows that the subquery's join drops. In PostgreSQL that clause is the usual way to prevent it.

**Cause.** A limit that changes no rows was left out of the plan.

**Fix.** It stays until the plan is lowered.

**Cost.** As in PostgreSQL, an enclosing query's conditions skip no files in such a subquery.

**Test.** `crates/sql/tests/logic/first_rows.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
