# `SHOW CREATE TABLE` declares the scale of a computed column

Lost data. Fixed.

**How it showed.** For `CREATE TABLE t AS SELECT 10.5 AS v` it printed `numeric(3,1)`. A table made from that stored 0.25 as 0.3.

**Cause.** [The earlier fix](show-create-declares-a-scale.md) covered only the type of a plain `numeric`.

**Fix.** Any scale that was not declared is printed as `numeric`. So that such a copy can take its original's export, a load converts any decimal for a plain `numeric`, and fails if that would round.
At first that missed maps and structs. It also made a copy refuse values of over 22 digits before the point, or round if the column had over 16 places,
and took the declared scale from a struct's member beside a plain one.

No type could say both "these digits" and "never round". So a column that a plain `numeric` cannot stand for is now printed with its digits, and named in the
table's option `refuse_rounding`. The copy is then the same column as its original. So is that of a struct with a plain member, whose other members keep their digits.

**Cost.** A new option of `CREATE TABLE`, which earlier versions and other engines refuse. It is printed for every column that is a `sum`.

The same report named the tables that a load or `CREATE TABLE AS` makes from a Parquet file. [Those still round](table-from-parquet-rounds-to-an-inferred-scale.md).

**Test.** `tests/test_loading_values.py::test_a_copy_of_a_computed_column_takes_its_export_and_does_not_round`,
`tests/test_stored_values.py::test_a_copy_of_a_computed_column_has_its_places_and_does_not_round_in_a_map` and the three after it

**Found by** a tester of the clients.
