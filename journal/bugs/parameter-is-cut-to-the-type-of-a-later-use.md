# A parameter that is used twice is cut to the type of its later use

Wrong answer. Fixed.

**How it showed.** `UPDATE t SET day = $1::date WHERE seen < $1` compared with midnight, and so missed rows. So did a subquery, a join or a `WHERE` below a
condition that cast the same parameter to a narrower type.

**Cause.** An untyped parameter took the type of the topmost cast in the finished tree. PostgreSQL gives it that of the first use that it reads.

**Fix.** While a statement is described, casts are noted as each value is bound. A select list counts before its `WHERE`, and an `UPDATE`'s values after it.
A parameter that is first stored in a column, and has other types too, is an error in PostgreSQL. Here it takes the widest.

That first made `MERGE` worse: it is restated with all its conditions before any value, so `THEN UPDATE SET seen = $1 WHEN MATCHED AND day > $1` stored midnight.
A `MERGE` with untyped parameters is now described with one clause, then with two and so on, and each step keeps the types that the earlier ones found.

**Test.** `tests/clients/test_postgres_wire.py::test_a_parameter_takes_the_type_of_the_use_that_postgresql_reads_first`,
`test_a_parameter_that_is_stored_in_two_columns_is_not_cut_to_the_narrower`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
