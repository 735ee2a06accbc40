# Trailing spaces count in `char(n)`

Wrong answer. Fixed.

**How it showed.** The padded values of a dump matched nothing.

**Cause.** The column was plain text.

**Fix.** `char(n)` and `varchar` are types of their own while a statement is bound, with PostgreSQL's rules for how they meet `text`
(`typing/strings.rs`). Afterwards each column of such a type holds plain text without padding (`bind/strings.rs`), so its plans are
those of `text`. A mix of lengths is PostgreSQL's `bpchar`. It keeps its type and its spaces while the query runs, and in a table.

The first fix left the values as text, and guessed from the finished plan which of them had been a `char(n)`. It lost the type in one
construct after another, could not tell `text` from `varchar`, and made `name` and `name::text` two grouping keys.

Other programs may store the padding, which [a scan drops](other-tools-write-jsonb-and-char-as-given.md).
Columns that earlier versions made are text, since nothing recorded how they were declared.

**Cost.** A `char(n)` now comes to clients padded. A table property for each column of `char(n)` (`crossdock.char-length.ID`), and of `varchar`
or `bpchar` (`crossdock.type.ID`). A `bpchar` is slower to group than text.

**Test.** `tests/test_types.py::test_trailing_spaces_do_not_count_in_a_char_column` and the five after it, and `crates/sql/tests/logic/text.slt`

**Found by** the outside review of 5eb2023.
