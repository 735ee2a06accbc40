# `pg_catalog` gives false owners, memberships and privileges

Wrong answer. Partly fixed.

**How it showed.** Every owner was `crossdock`, `pg_auth_members` was empty, every role could log in, and `has_database_privilege` was always true.
`'int'::regtype` was null, and a `timestamp(0)` had a `datetime_precision` of 6. `pg_depend` says that no view reads any table.

**Cause.** These were constants from before there were rights, roles and declared precisions.

**Fix.** They come from the catalog and the list of users. A type is found by its aliases, as an array, and with a modifier.
A cast of an unknown name to `regtype` or `regnamespace` was null, and now fails. So types that only tools name, such as `trigger`, have their numbers.

**What is left.** `pg_depend` and `pg_rewrite` are empty [by design](../upgrading-the-catalog.md#what-no-upgrade-can-recover), since a view outlives its tables.

**Cost.** A user now learns the name of the owner of each schema, and of each relation that they can see. `pg_roles` shows them the roles that they are in, as `system.roles` does.

**Test.** `tests/clients/test_catalog_views.py::test_owners_memberships_logins_and_privileges_are_those_of_the_cluster` and the two after it, and for what is left,
`tests/test_stored_sql.py::test_a_view_outlives_its_table_and_so_is_no_dependency_of_it`

**Found by** a tester of the clients.
