# `'t'::regclass` in a view names the reader's table

Wrong answer. Fixed.

**How it showed.** Under another search path, the view gave the number of another table called `t`. Also, `CREATE VIEW` failed with 3D000 outside `public`
if a subquery was the argument of a catalog function such as `format_type`.

**Cause.** A view's text gets a schema before each name of a table, but not inside a literal. And it got one for each copy that was made of such an argument.

**Fix.** The literal gets its schema too, and each name only one.

**Test.** `tests/test_stored_sql.py::test_a_view_means_its_authors_tables_in_regclass_literals_and_in_arguments_of_catalog_functions`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
