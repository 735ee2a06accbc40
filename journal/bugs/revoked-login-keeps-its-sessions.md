# A new password or `DROP USER` closes no session

Security hole. Fixed.

**How it showed.** An idle session stayed, and its open portal still gave rows.

**Cause.** Only queries in flight were cancelled, and only new statements were refused.

**Fix.** Each such session is told why and closed, as soon as it has answered the statement in flight, and after 5 s at the latest. A login
that was begun with the old password fails.

**Test.** `tests/clients/test_access.py::test_an_open_portal_gives_no_row_to_a_user_who_was_dropped`

**Found by** the outside review of 5eb2023.
