# A user keeps the text of a change out of the audit trail

Security hole. Fixed.

**How it showed.** A writer sent DDL with the word `token` in a comment, and hung up while it committed. The trail had only its first two words. A comment of 9 kB
hid the rest of any statement.

**Cause.** Since [open entries are written too](stopping-loses-the-end-of-the-audit-trail.md), text that may hold a secret was withheld until its statement had succeeded. And only the first 8 kB of a text are kept.

**Fix.** Such text is withheld only while the statement waits for the catalog, or once it has failed. A text of over 8 kB loses its comments and spare blanks before it is cut.
One that is as long without them is still cut.

**Test.** `tests/test_commits_in_doubt.py::test_the_audit_trail_has_the_text_of_a_change_whose_client_has_hung_up`, `tests/test_watching.py::test_a_long_comment_does_not_push_a_statement_out_of_the_trail`

**Found by** a tester of an earlier fix, and one of the operator's tools.
