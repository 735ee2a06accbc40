# An `INSERT` from a text file keeps only 15 digits of an amount

Lost data. Fixed.

**How it showed.** `INSERT INTO t SELECT * FROM 'a.csv'` stored 12345678901234.56 as 12345678901234.60 in a `numeric(18, 2)`. A load kept the cents.

**Cause.** [The column is inferred as a double](long-fractions-inferred-as-doubles.md), since one prints so. The cast of a double keeps 15 digits, as in PostgreSQL.

**Fix.** Such a column is [inferred as `numeric`](../one-reader-of-files.md). If floats beside the amounts make it a double, the binder follows it through `UNION`, `WITH` and `MERGE`, and converts it by way of its text.

**Cost.** A long amount after a sample of short ones is an error. A value that is computed from a double, or cast, keeps 15 digits.

**Test.** `tests/test_loading_values.py::test_an_insert_from_a_text_file_keeps_the_cents_of_an_amount_that_was_guessed_to_be_a_double`.
And `tests/test_file_values.py::test_a_merge_from_a_text_file_keeps_the_cents_of_an_amount`

**Found by** a tester of the clients.
