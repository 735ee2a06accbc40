# A parameter that is first used as text loses its zeros to a later cast

Wrong answer. Fixed.

**How it showed.** With `007`, `MERGE ... THEN UPDATE SET code = $1 WHEN NOT MATCHED THEN INSERT (n) VALUES ($1::int)` stored `7` in the text column.
So did `(SELECT $1)`, `CASE ... THEN $1 END` and `ARRAY[$1]`, if a later use cast the parameter. PostgreSQL keeps `007`.

**Cause.** Text stood for "no type yet", so the later use decided.

**Fix.** A description says which parameters a use has typed. One that a subquery or a typeless value passes on as it is stays text.
Making it text as soon as that use was bound refused `n = ANY (ARRAY[$1, $2])`, so it is decided from the finished tree.

**Test.** `tests/clients/test_postgres_wire.py::test_a_parameter_that_is_first_used_as_text_is_not_read_as_a_number`,
`test_a_parameter_in_an_array_or_a_subquery_takes_the_type_that_is_wanted_there`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
