# `pg_terminate_backend` in a view ends no session, and gives its argument

Wrong answer. Fixed.

**How it showed.** A view of `SELECT pg_terminate_backend(pid) FROM pg_stat_activity` listed the numbers of the sessions, and they all went on.

**Cause.** The call is taken out of a query, and made as its rows leave for the client. It was taken out of a view's query too, and then forgotten.

**Fix.** Such a view is refused with 0A000. Were it obeyed, anyone's view could end sessions with the rights of whoever reads it.

**Test.** `tests/clients/test_catalog_views.py::test_a_view_cannot_pretend_to_end_sessions`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
