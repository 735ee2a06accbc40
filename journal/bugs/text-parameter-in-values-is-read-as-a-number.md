# A text parameter in `VALUES`, a set operation or an aggregate loses its zeros to a later cast

Wrong answer. Fixed.

**How it showed.** With `007`, `SELECT x, $1::int FROM (VALUES ($1)) v(x)` gave `7` for `x`. So did a `UNION`, `DISTINCT`, a recursion's first term and `max($1)`.
`code IN (SELECT $1)` and `code = ANY (ARRAY[$1])` failed with 42883 if a cast followed.

**Cause.** [The earlier fix](text-parameter-is-read-as-a-number.md) looked for a parameter only in a subquery's plain select list.

**Fix.** Each construct that settles the type of a column notes the parameters that it leaves without one, or makes a string. Those are text, unless an
earlier use has typed them. As in PostgreSQL, a later `n = $1` with a number is then refused.

**Test.** `tests/clients/test_postgres_wire.py::test_a_parameter_that_a_query_passes_on_as_text_keeps_its_zeros`

**Found by** a tester of an earlier fix.
