# `ALL TABLES IN SCHEMA` does not know an attached schema

Needless refusal (kn58). Fixed.

**How it showed.** `GRANT` and `REVOKE` gave 42704.

**Cause.** They knew only the cluster's own schemas.

**Fix.** They list the namespace, and fail if that is closed, so that no `REVOKE` silently does nothing.

**Cost.** One listing.

**Test.** `tests/test_attached_rights.py::test_rights_are_granted_and_revoked_on_all_tables_in_an_attached_schema`

**Found by** the outside review of known issues at a3f88f76.
