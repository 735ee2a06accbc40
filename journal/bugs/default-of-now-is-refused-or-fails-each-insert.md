# A default of `'now'` is refused, or fails each insert

Broken promise. Partly fixed.

**How it showed.** `DEFAULT 'now'` was refused. `DEFAULT ('now'::text)::date`, which old dumps of PostgreSQL have for `current_date`, was accepted and then failed each insert.

**Cause.** These words were known only as a literal directly under a cast.

**Fix.** A bare one is [settled](stored-word-for-now-moves.md) if its column holds times. One that is cast from constant text follows the clock. Both are as in PostgreSQL.
Elsewhere a bare one is still refused, with an error that names it.
`DEFAULT date('now'::text)` is still accepted, and fails each insert. No fix for that was tried, and `tests/known_issues/test_views.py` shows it.

**Test.** `tests/test_stored_sql.py::test_a_bare_word_for_the_present_in_a_default_is_settled_and_one_that_is_cast_from_text_is_not`

**Found by** a tester of the clients.
