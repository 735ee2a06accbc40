# A setting in a login's options is cut short

Wrong answer. Fixed.

**How it showed.** `-c search_path=north,\ south` lost its second schema, without an error.

**Cause.** The options were split at every space, and a word without `=` was dropped.

**Fix.** They are split by PostgreSQL's rules, and any other word fails the login. Other doors ignored settings too: misspelt Flight headers, an ingestion's options, the URL of `/api/sql`,
and `application_name`, `connect_timeout` and `hostaddr` in the shell's URL. Each is now obeyed or refused. Nor is `1 0s` ten seconds any more.

PostgreSQL lets a startup parameter override the options. We kept our order, because JDBC always sends the JVM's `TimeZone`, and a zone in its options would have stopped working without a word.

**Test.** `crates/frontend/src/postgres/options.rs`, and `tests/clients/test_postgres_wire.py::test_a_setting_at_login_arrives_whole_or_fails_the_login`

**Found by** a review of a7173281.
