# A refresh that cannot be bound names the columns of closed tables

Security hole. Fixed.

**How it showed.** A user with only `ALTER` on a materialized view refreshed it after a column of its source had been renamed. The error and its hint gave both names.

**Cause.** Whether the user may read the sources was asked only after binding had succeeded.

**Fix.** It is asked after a failure too. If the sources cannot even be looked up, only an administrator is told why. A refusal of a right is still told, since it names only relations and users.

**Cost.** A failed refresh looks its sources up once more. A writer is no longer told that a file of another's materialized view is missing, but for the SQLSTATE.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_refresh_that_cannot_be_bound_tells_why_only_to_those_who_may_read_its_sources`

**Found by** a tester of an earlier fix.
