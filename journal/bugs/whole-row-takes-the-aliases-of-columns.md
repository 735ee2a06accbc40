# The whole row of a table takes the aliases of its columns

Wrong answer. Fixed.

**How it showed.** `SELECT to_jsonb(x) FROM t AS x(p)` had the key `p`. In PostgreSQL it has the column's own name.

**Cause.** A row's members were named as the query names the columns. That is right only for a subquery, a join or a function.

**Fix.** A column of a table or a view remembers its name there.

**Test.** `tests/test_stored_sql.py::test_the_whole_row_of_a_table_keeps_its_names_and_that_of_a_subquery_takes_the_aliases`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
