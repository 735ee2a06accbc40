# A member of an administrator's role borrows their sight

Security hole. Fixed.

**How it showed.** After `GRANT boss TO w`, where `boss` administers, `w` gave `boss` a materialized view of `system.queries`, refreshed it, and read everyone's SQL.

**Cause.** Membership was enough to have work done as a role, though an administrator's views read more than their members may.

**Fix.** Only administrators act for an administrator. Others cannot give them an object, and become the owner of a view of theirs whose query they replace.

**Cost.** Such a member needs an administrator to hand a table over.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_member_of_an_administrators_role_has_no_query_run_as_that_administrator`

**Found by** a tester of an earlier fix.
