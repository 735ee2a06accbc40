# A cancel does not reach the ordering of `WITH RECURSIVE`

Broken promise. Fixed.

**How it showed.** With 3,000 queries that each read the next, the client got its cancel and a thread of the coordinator computed on for
minutes.

**Cause.** The ordering was cubic and never checked for a stop. The searches for the tables that a query names were quadratic.

**Fix.** The ordering is a topological sort, and the searches use hash sets. It checks for a stop, as do the expansion of grouping sets and
every step into a nested part of a statement.
A window with 60,000 keys was as slow to stop, so a clause may sort or group by 1,664, as in PostgreSQL.

**Test.** `recursive_queries_are_put_in_order_between_checks_for_a_stop` in `crates/sql/tests/sql/errors.rs`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
