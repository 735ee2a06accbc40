# An administrator's `REFRESH` lends the view's owner more than grants

Security hole. Fixed.

**How it showed.** A user's materialized view of `system.queries` got everyone's SQL, and one of an external table got a file that is for
administrators.

**Cause.** Only grants were judged as the owner's. System tables, locations and `current_user` were the caller's.

**Fix.** The query is bound in a session of the owner's, which shares only the caller's snapshot, changes and time zone. The caller needs
`ALTER` on the view, and no longer `SELECT` on what it reads.

**Test.** `tests/clients/test_rights.py::test_a_refresh_sees_only_what_the_views_owner_would`

**Found by** the outside review of 5eb2023.
