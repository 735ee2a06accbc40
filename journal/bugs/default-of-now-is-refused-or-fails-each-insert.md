# A default of `'now'` is refused, or fails each insert

Broken promise. Fixed.

**How it showed.** `DEFAULT 'now'` was refused. `DEFAULT ('now'::text)::date`, which old dumps of PostgreSQL have for `current_date`, was accepted and then failed each insert.

**Cause.** These words were known only as a literal directly under a cast.

**Fix.** A bare one is [settled](stored-word-for-now-moves.md) if its column holds times. One that is cast from constant text follows the clock. Both are as in PostgreSQL.
Elsewhere a bare one is still refused, with an error that names it.
The first fix missed a cast that is spelled as a function, as in `date('now'::text)`. That follows the clock now too.

**Test.** `tests/test_stored_sql.py::test_a_bare_word_for_the_present_in_a_default_is_settled_and_one_that_is_cast_from_text_is_not` and the one after it

**Found by** a tester of the clients.
