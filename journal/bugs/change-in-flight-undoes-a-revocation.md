# A change that is in flight outlasts a new password, a demotion or a `REVOKE`

Security hole. Fixed.

**How it showed.** A session that repeated `ALTER USER me PASSWORD ...` overwrote the administrator's reset and went on. One that repeated
`ALTER USER me ROLE administer` undid its demotion. An Iceberg request whose body was held back renamed a table after its password had been
changed. A transaction that was kept open dropped a table long after its right was revoked.

**Cause.** The user was checked when a request began, and never when its change landed. The session then adopted whatever verifier its
account had.

**Fix.** Every commit carries its requester and the rights that were required of them, and checks them in the root that it changes. A
session adopts only the verifier that it set. The list of users is always that of the latest root, even if the change's statement was
abandoned.

**Cost.** Unlike PostgreSQL's, a `COMMIT` fails with 42501 if a right that its changes needed has been revoked since.

Exports and writes to attached catalogs have no commit in our root. They check the user and the right again just before they land
(`tests/clients/test_rights.py::test_an_export_does_not_land_after_a_demotion`).

**Test.** `tests/clients/test_access.py::test_a_revocation_holds_against_a_user_who_keeps_changing_their_account`,
`test_a_request_that_was_held_open_changes_nothing_after_a_new_password`,
`tests/clients/test_rights.py::test_a_change_does_not_commit_after_its_right_was_revoked`

**Found by** the outside review of 5eb2023.
