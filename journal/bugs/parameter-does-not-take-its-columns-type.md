# `UPDATE t SET due = $1` fails unless the client gives the parameter's type

Broken promise. Fixed.

**How it showed.** 42804, "column is of type date but expression is of type text", in `UPDATE`, `MERGE` and `INSERT ... SELECT`, from every driver that leaves
types to the server. So did a quoted literal in `INSERT ... SELECT` before `ORDER BY` or `LIMIT`, and either in a branch of a `UNION`.

**Cause.** A select item takes its type from where it is used only if the binder finds the literal behind it. It looked only in the query's topmost operator,
and did not know a parameter, which is a column while a statement is described.

**Fix.** It finds both, also below sorts and limits. As in PostgreSQL, any other use of a parameter decides its type before the column that it is stored in does.
A parameter that is sent as text was read like a quoted literal unless it was null, which failed a batch at its first null. That is accepted too.

**Test.** `tests/test_changes.py::test_a_parameter_or_a_quoted_literal_takes_the_type_of_the_column_that_it_is_stored_in`,
`tests/clients/test_flight.py::test_a_null_is_stored_wherever_the_text_beside_it_would_be`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
