# `set_config` changed the session when it should not have

Wrong answer. Fixed.

**How it showed.** It did so when `is_local` was `'on'`, when its query had no row, and when its portal was only described.

**Cause.** The flag was read by its first letter, some clauses were overlooked, and describing a portal started it.

**Fix.** The flag is cast to boolean, the call is taken only in a `SELECT` with no other clause, and its portal is described without being
started.

**Test.** `tests/clients/test_postgres_wire.py::test_set_config_changes_the_session_only_if_it_is_run_for_the_session`

**Found by** the outside review of 5eb2023.
