# `SHOW CREATE TABLE` declares the scale of a computed column

Lost data. Partly fixed.

**How it showed.** For `CREATE TABLE t AS SELECT 10.5 AS v` it printed `numeric(3,1)`. A table made from that stored 0.25 as 0.3.

**Cause.** [The earlier fix](show-create-declares-a-scale.md) covered only the type of a plain `numeric`.

**Fix.** Any scale that was not declared is printed as `numeric`. So that such a copy can take its original's export, a load converts any decimal for a plain `numeric`, and fails if that would round.
At first that missed maps and structs, and took places from a column that has over 16. Such a column is now printed with its scale, since no other type holds its rows,
so its copy rounds what has more places still. An expected failure shows that too, and another that a struct's declared member loses its scale beside a plain one, since a column has only one flag.

**Cost.** A copy refuses values of over 22 digits before the point, which its original may hold. Every sum has such a type, so to print it would bring the rounding back for most computed columns.
`tests/known_issues/test_values.py::test_a_copy_of_a_computed_column_takes_its_largest_values` shows it.

The same report named the tables that a load or `CREATE TABLE AS` makes from a Parquet file. [Those still round](table-from-parquet-rounds-to-an-inferred-scale.md).

**Test.** `tests/test_loading_values.py::test_a_copy_of_a_computed_column_takes_its_export_and_does_not_round`,
`tests/test_stored_values.py::test_a_copy_of_a_computed_column_has_its_places_and_does_not_round_in_a_map`

**Found by** a tester of the clients.
