# `system.attached_tables` repeats tables, or leaves them out

Wrong answer. Fixed.

**How it showed.** Tables of nested namespaces were there twice, and a 503 hid them. A namespace with a dot in its name could not
be reached.

**Cause.** Visited namespaces were not remembered, every error was ignored, and every dot was taken to separate levels.

**Fix.** Each namespace is visited once, and only a refusal is passed over. A name with dots is one level if the catalog has only
that.

**Cost.** One or two more requests for a name with dots.

**Test.** `tests/test_attached_faults.py::test_a_table_of_a_nested_namespace_is_listed_once`,
`tests/test_attached_faults.py::test_a_listing_that_fails_does_not_hide_tables`,
`tests/test_attached_faults.py::test_a_namespace_of_one_level_may_have_a_dot_in_its_name`

**Found by** the outside review of 5eb2023.
