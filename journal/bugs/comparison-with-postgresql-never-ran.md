# The comparison of the grammar with PostgreSQL did not run in CI

Loosened test (part of kn68). Fixed.

**Cause.** The test needed a server, so it was marked `#[ignore]` and run by hand.

**Fix.** It starts a private server itself, and compares the first 20,000 statements in every run. With `CI` set, a missing server fails it.

**What it found.** `SELECT '0.25' - (SELECT NULL)` failed with 42883. PostgreSQL takes the subquery's column as `text`, and so the literal as `jsonb`. We now do too.

**Still open.** A million statements show [a few more differences](../comparing-with-postgresql.md), some of them PostgreSQL 15's own fault. A change of the grammar may bring one into the first 20,000.

**Cost.** About 15 s of CPU in each run of the tests.

**Test.** `statements_of_the_grammar_give_postgresqls_answers` in `crates/sql/tests/sql/comparison.rs`

**Found by** the outside review of a3f88f76.
