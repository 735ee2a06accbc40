# A string of statements failed, kept a change that commits by itself, and said nothing

Broken promise. Fixed.

**How it showed.** `CALL expire_versions(t, 1); SELECT 1 / 0` gave only the error.

**Cause.** The warning was given only in a block that `BEGIN` had opened.

**Fix.** It is given in every block. The console shows the warnings of all its statements, also with an error.

**Test.** `tests/test_transactions.py::test_a_statement_that_commits_by_itself_says_so_in_a_string_that_fails`

**Found by** the outside review of 5eb2023.
