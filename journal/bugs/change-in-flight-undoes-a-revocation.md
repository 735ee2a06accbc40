# A change that is in flight undoes a new password or a demotion

Security hole. Fixed.

**How it showed.** A session that repeated `ALTER USER me PASSWORD ...` overwrote the administrator's reset and went on. One that repeated
`ALTER USER me ROLE administer` undid its demotion. An Iceberg request whose body was held back renamed a table after its password had been
changed.

**Cause.** The user was checked when a request began, and never when its change landed. The session then adopted whatever verifier its
account had.

**Fix.** Every commit carries its requester, and checks in the root that it changes that the login is still valid and has lost no role. A
session adopts only the verifier that it set. The list of users is always that of the latest root, even if the change's statement was
abandoned.

**Cost.** A write fails with 42501 if its user loses any role while it runs, even one that it did not need.

**Test.** `tests/clients/test_access.py::test_a_revocation_holds_against_a_user_who_keeps_changing_their_account`,
`test_a_request_that_was_held_open_changes_nothing_after_a_new_password`
