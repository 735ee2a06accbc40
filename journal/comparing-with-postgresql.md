# Comparing a grammar's statements with PostgreSQL

`crates/sql/tests/sql/grammar.rs` draws statements about names, scopes, brackets, literals and types. Each runs through the binder,
the optimiser and the operators in one process, and on a PostgreSQL 15 server.
