# Text may hold a zero byte

Lost data. Fixed.

**How it showed.** `chr(0)`, `COPY` and parameters stored one, and clients in C showed only what came before it.

**Cause.** Only literals were checked.

**Fix.** Those refuse it, and so do `convert_from` and a statement from the console. [Loads and Arrow data](arrow-data-loses-nanoseconds.md) do too.
A file that is read in place gives its text as it is.

**Test.** `tests/test_stored_values.py::test_text_is_never_given_a_zero_byte`

**Found by** the outside review of 5eb2023.
