# The statement that SHOW CREATE VIEW prints does not end where it should

Security hole. Fixed.

**How it showed.** If a view's query ended in a `--` comment, the semicolon was part of the comment, so the next statement of a script ran on from it.
A `crossdock.query` that had been [planted under an earlier version](properties-from-other-tools-run-as-sql.md) was printed with any statements that it held.
And a comment after a string went on past a carriage return, where psql ends it, so a view could hold text that only psql took for statements.

**Cause.** Stored text was trusted to be one query, for every reader, whatever followed it.

**Fix.** The semicolon gets a line of its own if the last line has `--`. A materialized view's query is shown, there and in `pg_catalog`, only if it is one query.
Otherwise `SHOW CREATE` prints a plain table. A carriage return ends every comment, as in PostgreSQL.

**Cost.** A query of `pg_catalog` parses the queries of the materialized views that it lists.

**Test.** `tests/test_stored_sql.py::test_the_statement_that_makes_a_view_again_ends_after_its_last_comment`, and the two after it

**Found by** a tester of an earlier fix (the semicolon), and a developer, reading the code.
