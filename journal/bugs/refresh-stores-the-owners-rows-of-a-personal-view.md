# A refresh stores its owner's rows of a view that goes by `current_user`

Security hole. Fixed.

**How it showed.** A view shows each user their own rows, and `admin` all. A user put `TABLE that_view` in the place of the source of an
administrator's materialized view, asked for a refresh, and read every row there.

**Cause.** Only the system tables were known to depend on who reads them.

**Fix.** A view that hides something from a user, and depends on the session's user, is refused through that user's view in a refresh,
and in an administrator's statement that stores rows. Other users may store their own rows that way, since nobody else can make them.
At first the view's syntax was searched for such calls, which missed `FROM "user"()`. Now the binder refuses, at the one place where it gives the user's name.

**Test.** `tests/clients/test_rights.py::test_nobodys_view_has_an_administrator_store_their_own_rows_of_another_view`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
