# A `numeric` column without a declared scale rounds what is written

Lost data. Fixed.

**How it showed.** A plain `numeric` stored 1.000000000000000001 as 1. A column made by `CREATE TABLE AS SELECT 0::numeric`
stored 19.99 as 20.

**Cause.** Every decimal column has one scale, and a write could not tell whether the user had declared it.

**Fix.** A write to a plain `numeric` is exact or fails. The binder follows where each scale came from, and a table remembers
the columns whose scale a query gave: those are exact too. A cast to plain `numeric` gives such a column 16 places. Giving
that to every sum and product was rejected, since it would change their text and their range.

At first `SELECT p::numeric AS v, p` still rounded `v`, since equal values share one column of the plan, and a declared scale was
forgotten in `UNION`, `VALUES`, `WITH`, scalar subqueries and recursions. In `CREATE TABLE AS`, each decimal now has a column of its own.

**Cost.** Writes that were rounded now fail, also to a `numeric(38, 16)` that an earlier version or another engine made. Tables get
the property `crossdock.derived-scale.ID`. [Older tables](older-numeric-column-from-a-query-rounds.md) lack it.

**Test.** `tests/test_stored_values.py::test_a_plain_numeric_column_refuses_a_value_that_it_would_round`,
`tests/test_stored_values.py::test_a_column_that_a_query_made_rounds_only_to_a_scale_that_was_declared`,
`tests/test_stored_values.py::test_a_column_that_a_query_made_rounds_where_postgresql_would`

**Found by** the outside review of 5eb2023.
