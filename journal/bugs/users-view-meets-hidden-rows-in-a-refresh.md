# A user's view meets hidden rows when an administrator's query runs it

Security hole. Fixed.

**How it showed.** A user with `ALTER` on a materialized view and on its source replaced the source by `SELECT ... FROM people WHERE note::int = 1`,
and asked for a refresh. The error quoted a row that `people` hides. With `ALTER` on the materialized view alone, an error of its own query quoted rows too.

**Cause.** A view got its barrier only if the session's user could not read what is behind it. A refresh runs as the owner, but the expressions
above the view were another user's, and so was the client that got the error.

**Fix.** A view also gets a barrier if the owner of any view above it may not read what is behind it. Once a refresh runs, whoever may not
read all that it reads gets only its error's code, in `system.queries` too.

**Cost.** Such queries prune less. The message of such a refresh is kept nowhere, so its owner must run it again to see that.

**Test.** `tests/clients/test_rights.py::test_a_users_view_meets_no_hidden_row_in_an_administrators_query`,
`test_a_refresh_that_fails_quotes_no_row_that_is_closed_to_whoever_asked`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
