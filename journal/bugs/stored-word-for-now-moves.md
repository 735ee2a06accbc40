# `'today'::date` in a view or a default is another day at each use

Wrong answer. Fixed.

**How it showed.** A view with `WHERE day < 'today'::date`, or a `DEFAULT 'now'::timestamp`, followed the clock and the reader's zone. In PostgreSQL
these are literals, and keep the moment when they were written. `$$orders$$::regclass` followed the reader's search path.

**Cause.** Stored SQL is bound anew at each use, and the binder turns these words into `now()`.

**Fix.** When a view or a default is made, the word is replaced in its text by the time or the date, as PostgreSQL shows it too. `now()` and `current_date` still move.
What earlier versions stored has no such moment, and goes on following the clock.

**Test.** `tests/test_stored_sql.py::test_a_word_for_the_present_in_stored_sql_means_when_it_was_written`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
