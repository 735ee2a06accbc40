# An `INSERT` from a text file keeps only 15 digits of an amount

Lost data. Partly fixed.

**How it showed.** `INSERT INTO t SELECT * FROM 'a.csv'` stored 12345678901234.56 as 12345678901234.60 in a `numeric(18, 2)`. A load kept the cents.

**Cause.** [The column is inferred as a double](long-fractions-inferred-as-doubles.md), since one prints so. The cast of a double keeps 15 digits, as in PostgreSQL.

**Fix.** Such a column that a statement stores as it is goes into a declared or a plain `numeric` by way of its text.
Once it is cast, computed with, or passed through a `UNION`, a `WITH`, a scalar subquery or `MERGE`, it is a double like any other. Declare its type with `columns` there.
Carrying the guess through those was not tried.

**Cost.** That conversion is slower. It was not timed.

**Test.** `tests/test_loading_values.py::test_an_insert_from_a_text_file_keeps_the_cents_of_an_amount_that_was_guessed_to_be_a_double`.
Still open: `tests/known_issues/test_formats.py::test_a_merge_from_a_text_file_keeps_the_cents_of_an_amount`

**Found by** a tester of the clients.
