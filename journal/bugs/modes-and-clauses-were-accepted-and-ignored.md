# Modes of a transaction, and some clauses, were accepted and ignored

Broken promise. Fixed.

**How it showed.** `SET TRANSACTION SNAPSHOT`, a change of isolation after the first query, `BEGIN READ ONLY` inside a block, and other
systems' clauses such as `CREATE SCHEMA ... CLONE`.

**Cause.** Patterns over the syntax tree passed over fields with `..`.

**Fix.** Each is obeyed or refused. The patterns name every field, so a new one does not compile.

**Test.** `tests/test_transactions.py::test_a_mode_or_a_clause_is_obeyed_or_refused`
