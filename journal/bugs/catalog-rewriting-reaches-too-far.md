# Rewriting for the catalog changes what it should not

Wrong answer. Fixed.

**How it showed.** One call of a `pg_catalog` function changed a user's column called `indkey`. `parse_ident` and `pg_size_pretty`
were rough. A question about keys that could not be planned got no rows.

**Cause.** Columns were recognised by their names alone, and keys were taken to be absent.

**Fix.** Those names count only in a statement that reads the catalog. The two functions follow PostgreSQL. If there are keys,
such a question is an error. So is one about functions, unless its conditions rule out `pg_catalog`, which holds them all.
`indkey[n]` counted from 0 but `generate_subscripts(indkey, 1)` and `array_upper` from 1, so a usual question about a
primary key lost its first column. All now count from 0.
Refusing questions about functions broke pgcli's completion. It compares `prorettype`, which is null here, and so is told of none again.

**Test.** `tests/clients/test_catalog_views.py::test_rewriting_for_the_catalog_changes_no_answer` and `test_a_question_about_functions_that_cannot_be_planned_is_refused_unless_it_is_about_none`

**Found by** the outside review of 5eb2023.
