# Flight SQL rewrites `?` inside strings

Lost data. Fixed.

**How it showed.** In a statement with a `?` parameter, `$t$why?$t$` became `why $2 `.

**Cause.** The parameters were numbered by a lexer of its own, which knew fewer kinds of string.

**Fix.** The real lexer does it.

**Test.** `tests/test_stored_values.py::test_flight_leaves_a_question_mark_in_a_string_alone`

**Found by** the outside review of 5eb2023.
