# Defaults and views were printed and parsed again, and changed

Security hole. Fixed.

**How it showed.** `DEFAULT 'it''''s'` lost a quote. A crafted default or column name was stored as two statements, of which one was checked
and the other run, with the rights of whoever inserted or owned the view.

**Cause.** The parser library's `Display` does not always double a quote, nor keep precedence.

**Fix.** A default keeps its written text, and is bound by itself instead of being pasted into a statement. A view is restated as a tree.
Names are quoted by our own code. Stored text must be exactly one query or expression.

**Test.** `tests/test_stored_sql.py::test_a_default_is_kept_as_it_was_written`,
`tests/test_stored_sql.py::test_names_and_strings_in_a_view_are_never_taken_for_sql`

**Found by** the outside review of 5eb2023.
