# A statement is changed if it is not UTF-8, and cut off at a zero byte

Lost data. Fixed.

**How it showed.** Latin-1 text was stored as U+FFFD. `DELETE FROM t`, a zero byte and `WHERE id = 1` deleted every row.

**Cause.** The `pgwire` crate decodes lossily, and ignores what is left of a message.

**Fix.** The bytes of `Query` and `Parse` are checked first. Such a message gets an error, and the connection goes on.

**Test.** `tests/test_stored_values.py::test_a_statement_that_is_not_utf8_or_holds_a_zero_byte_is_refused`

**Found by** the outside review of 5eb2023.
