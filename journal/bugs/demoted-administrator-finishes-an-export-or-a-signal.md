# A demoted administrator's export lands in a closed location, and their portal ends sessions

Security hole. Fixed.

**How it showed.** An export to an `administrators_only` location landed after its user had become a writer. A portal of `SELECT
pg_terminate_backend(...)` that was bound before a demotion ended another user's session after it.

**Cause.** Both went by the role that the user had when the statement began.

**Fix.** An export asks for its location again before its files appear, and a signal is sent with the user's present role.

**Test.** `tests/clients/test_rights.py::test_an_export_does_not_land_after_a_demotion`,
`tests/clients/test_access.py::test_an_open_portal_ends_no_session_after_a_demotion`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
