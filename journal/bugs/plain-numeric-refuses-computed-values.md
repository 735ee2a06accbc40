# A plain `numeric` column refuses everyday computed values

Broken promise. Fixed.

**How it showed.** `INSERT ... SELECT a / b * 1.05` failed with "cannot hold all of the value". So did the ninth `UPDATE t SET balance = balance * 1.05`,
an inserted double such as 0.00123456789012345, and an ingested 0.30000000000000004.

**Cause.** [Refusing to round](undeclared-numeric-scale-rounds.md) was meant for digits that somebody gave. It also met those that a quotient or a float only seems to have.

**Fix.** What is computed from a quotient, or by multiplying a plain `numeric`, is rounded to the column's places as a quotient is, and is compared with the column so.
A float is rounded as by a cast to `numeric`. Each is still an error if few digits would be left.

**Now.** Such a value is still rounded when it is stored, but is [compared in all its places](../a-real-numeric.md).

**Test.** `crates/sql/tests/logic/scales.slt`, `tests/test_stored_values.py::test_a_plain_numeric_rounds_the_last_digits_of_an_ingested_float`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
