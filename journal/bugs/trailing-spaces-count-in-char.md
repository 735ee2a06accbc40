# Trailing spaces count in `char(n)`

Wrong answer. Fixed.

**How it showed.** The padded values of a dump matched nothing.

**Cause.** The column was plain text.

**Fix.** Such a column stores its values without trailing spaces, and a literal that is compared with it, or with a cast to
`char(n)`, loses its own. Columns that were made earlier are text, since nothing recorded how they were declared.

**Cost.** A table property, `crossdock.char-length.ID`, for each such column.

**Test.** `tests/test_types.py::test_trailing_spaces_do_not_count_in_a_char_column`
