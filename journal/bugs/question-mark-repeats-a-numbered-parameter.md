# Over Flight SQL, `?` beside `$1` is the same parameter

Wrong answer. Fixed.

**How it showed.** `SELECT $1, ?` with 3 and 4 gave 3 twice.

**Cause.** Question marks are numbered from 1, whatever else the statement has.

**Fix.** In a statement that has a numbered parameter, a question mark is no placeholder, and so a syntax error.

**Test.** `tests/clients/test_flight.py::test_question_marks_cannot_be_mixed_with_numbered_parameters`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
