# `SHOW CREATE TABLE` declares the scale of a computed column

Lost data. Fixed.

**How it showed.** For `CREATE TABLE t AS SELECT 10.5 AS v` it printed `numeric(3,1)`. A table made from that stored 0.25 as 0.3.

**Cause.** [The earlier fix](show-create-declares-a-scale.md) covered only the type of a plain `numeric`.

**Fix.** Any scale that was not declared is printed as `numeric`. So that such a copy can take its original's export, a load converts any decimal for a plain `numeric`, and fails if that would round.

The same report named the tables that a load or `CREATE TABLE AS` makes from a Parquet file. Those keep rounding, and the documents now say so: a file's `DECIMAL(p, s)` is the only declaration
that such a table gets, and without it `SET price = price * 1.1` would fail on every loaded table.

**Test.** `tests/test_loading_values.py::test_a_copy_of_a_computed_column_takes_its_export_and_does_not_round`

**Found by** a tester of the clients.
