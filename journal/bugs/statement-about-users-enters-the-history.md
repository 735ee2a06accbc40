# A statement about users that has waited enters the history and the log

Broken promise. Fixed.

**How it showed.** `CREATE USER` was sent while the store was paused. It stayed in `system.queries` afterwards, and was logged, though without its password.

**Cause.** A statement that waits for the catalog is registered as a query, so that it can be seen and cancelled. Every query was kept when it ended.

**Fix.** A statement about users is listed only while it is in flight.

**Test.** `tests/test_watching.py::test_a_statement_about_users_enters_no_history_and_no_log_though_it_has_waited`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
