# To a load and an ingestion, a bare name means another table than to SQL

Lost data. Fixed.

**How it showed.** A user with a schema of their own appended to somebody else's `public.t`, or replaced it. A doubled quote in a
name was dropped.

**Cause.** Both had a second copy of the rules for names, with no search path.

**Fix.** They use the session's way of finding or placing a table. Reading the name with SQL's lexer was tried and undone: it refused
`2024_sales`, and took `orders--old` for `orders` and a comment.

**Test.** `tests/test_loading.py::test_a_name_means_the_same_table_to_a_load_and_an_ingestion_as_to_sql`,
`test_all_of_the_name_that_a_load_is_given_counts`

**Found by** the outside review of 5eb2023.
