# A `DROP USER` or a new password whose client hangs up ends no session

Security hole. Fixed.

**How it showed.** An administrator's connection closed while the commit was on its way. The user was gone, but their queries ran on and delivered every row.

**Cause.** Sessions were ended by the statement, after its commit had returned. A commit can land after its statement has been abandoned, or has failed in doubt.

**Fix.** A task compares the list of users with the last one whenever the catalog's values change. The statement makes the same comparison before it answers.

**Test.** `tests/test_commits_in_doubt.py::test_a_revocation_whose_client_has_hung_up_ends_the_users_sessions_and_queries`

**Found by** a tester of the operator's tools.
