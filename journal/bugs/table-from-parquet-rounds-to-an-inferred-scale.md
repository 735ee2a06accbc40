# A table that is made from Parquet rounds to a scale that was only inferred

Lost data. Fixed.

**How it showed.** pyarrow wrote the one value 10.5 as `DECIMAL(3, 1)`. A table that a load or `CREATE TABLE AS` made from that file acknowledged 0.25, and stored 0.3 (kn4).

**Cause.** `SqlType::of_stored` took the file's type for a declaration. But pyarrow and pandas infer the scale, and so does our export of a computed column.

**Fix.** A file's decimals have the modifier `InferredScale`, which the table records and its copies inherit. Clients are told the digits, but every write that would lose one is refused.
`ALTER COLUMN .. TYPE` with the same digits declares them.

**Cost.** `SET price = price * 1.1` fails on a loaded table until its scale is declared. An earlier fix was taken out for that reason, but an error with a hint is better than 11.55 stored as 11.6.

**Wrong guesses.** A type with no digit to spare hints at inference. But TPC-DS fills its declared `DECIMAL(7, 2)`, and Polars infers a scale under a precision of 38.

**Test.** `tests/test_given_digits.py::test_a_table_from_parquet_does_not_round_to_the_files_scale`

**Found by** a tester of the clients, and again by the outside review of a3f88f76.
