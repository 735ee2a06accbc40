# A string in double quotes was kept unless it failed as an unknown column

Hole (the rest of k1f, and a part of kn28). Fixed, but for a coordinator that stops first.

**How it showed.** `DELETE FROM t WHERE a = "Private9"` waited for another change of its table, and the log's line for that wait had the word.
So had the log, the trail and a job's record if the statement failed for an absent table, an unknown function or a missing right.

**Cause.** Quoted words were trusted to be names unless one particular error said otherwise.

**Fix.** They are trusted only once the statement has been bound. Until then only tables and the parts of dotted names stay, where no dialect takes a string.
Statements without a query, such as a refused `GRANT`, keep all their names in the trail.

**Left.** The trail's entry of a statement whose outcome is unknown keeps every name, or a write could hide what it changed. Bare words in comments stay, for [the same reason as before](comments-and-quoted-names-last.md).

**Cost.** A query or a change of rows that is refused loses its quoted columns and aliases in the trail and the log. So do the log's line for a wait or a load, and the record of a job that has failed.

**Test.** `tests/test_what_lasts.py::test_the_log_keeps_no_quoted_name_of_a_statement_that_waited_and_failed`, and the one after it.

**Found by** the test of k1f's fix.
