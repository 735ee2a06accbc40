# An `INSERT` from a text file keeps only 15 digits of an amount

Lost data. Fixed.

**How it showed.** `INSERT INTO t SELECT * FROM 'a.csv'` stored 12345678901234.56 as 12345678901234.60 in a `numeric(18, 2)`. A load kept the cents.

**Cause.** [The column is inferred as a double](long-fractions-inferred-as-doubles.md), since one prints so. The cast of a double keeps 15 digits, as in PostgreSQL.

**Fix.** Such a column is [inferred as `numeric`](../one-reader-of-files.md). At first the binder converted the guessed double by way of its text, but lost track of it in a `UNION`, a `WITH`, a subquery or `MERGE`.

**Cost.** A long fraction after a sample of short ones is an error.

**Test.** `tests/test_loading_values.py::test_an_insert_from_a_text_file_keeps_the_cents_of_an_amount_that_was_guessed_to_be_a_double`.
And `tests/test_file_values.py::test_a_merge_from_a_text_file_keeps_the_cents_of_an_amount`

**Found by** a tester of the clients.
