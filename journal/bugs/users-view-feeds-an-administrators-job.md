# A user's view makes an administrator's job store what only administrators see

Security hole. Fixed.

**How it showed.** By reading: a writer replaces the view that an administrator's materialized view reads by one of `system.queries`, or
renames an external table that is closed to them into its place.

**Cause.** Through a view, grants are its owner's, but system tables and locations are those of the session's user.

**Fix.** A statement that stores rows is refused if, through a view of another user who is no administrator, it reaches a system table that
differs by user or a location for administrators. Renaming another's view needs being able to read it, and the Iceberg catalog renames only
tables.

That left two ways. A user's view of `information_schema` or `pg_roles` stored the names that only the administrator sees, and is now refused too. And a writer
could rename an administrator's own view of `system.queries` into place. Only its owner now renames a view that reaches such a table
(`test_nobody_renames_an_administrators_view_of_everyones_queries`).

**Cost.** When an administrator stores the rows of a user's view of files, those are listed twice.

**Test.** `tests/clients/test_rights.py::test_nobodys_view_has_an_administrator_store_everyones_queries`,
`test_a_refresh_sees_only_what_the_views_owner_would`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
