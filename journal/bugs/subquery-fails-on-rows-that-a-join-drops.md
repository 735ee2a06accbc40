# `IN` in the select list fails on a row that a join drops

Broken promise. Fixed.

**How it showed.** `SELECT 100 / a.k IN (SELECT ..) FROM a JOIN b ON ..` failed with "division by zero" though no joined row had a zero.

**Cause.** The subquery is a join too, and the search for the cheapest order moved it below the other. Only conditions may be tried on such rows.

**Fix.** A join that adds a subquery's value to each row stays in its place if its conditions can fail.

**Cost.** Such a subquery is joined after the others, even where they multiply the rows. No plan of TPC-H or TPC-DS changed.

**Test.** `crates/sql/tests/logic/subqueries.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
