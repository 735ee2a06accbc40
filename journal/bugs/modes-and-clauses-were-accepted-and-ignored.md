# Modes of a transaction, and some clauses, were accepted and ignored

Broken promise. Fixed.

**How it showed.** `SET TRANSACTION SNAPSHOT`, a change of isolation or to `READ WRITE` after the first query, `BEGIN READ ONLY` inside a block, and other
systems' clauses such as `CREATE SCHEMA ... CLONE`. Likewise `ENFORCED` on a key, `DROP ... RESTRICT`, options of `EXPLAIN`, `VACUUM` and
`COPY`, the columns of `ANALYZE`, and a `FILTER` on `CALL`.

**Cause.** Patterns over the syntax tree passed over fields with `..`. And the library parsed other systems' spellings of our own
statements, such as `CREATE OR ALTER VIEW`.

**Fix.** Each is obeyed or refused. The patterns name every field, so a new one does not compile. What only says how an index would be
built, when a key would be checked, or which details PostgreSQL's plans show is still accepted, since tools send it unasked.

**Test.** `tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused`

**Found by** the outside review of 5eb2023.
