# A user with no rights writes to the catalog with `COMMENT ON SCHEMA pg_temp`

Security hole. Fixed.

**How it showed.** The comment was committed, and others saw it.

**Cause.** Every right is given on the temporary schema, but its comment was kept with those of the lasting ones.

**Fix.** It is refused.

**Test.** `tests/clients/test_rights.py::test_a_path_is_opened_by_its_rights_and_by_no_others`

**Found by** the outside review of 5eb2023.
