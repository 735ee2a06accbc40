# A `char(n)` is plain text in an external table, and inside a materialized view's arrays

Wrong answer. Fixed.

**How it showed.** `code = 'ab'` missed `'ab  '` in an external table that declared `code char(4)`. A materialized view lost the padding of a `char` in an
array or a row. `ALTER COLUMN .. TYPE text` turned the padding of a `bpchar` into spaces that count. Those of a parameter counted too,
if it was declared as `bpchar`, or stood in `code = ANY(ARRAY[$1])`.

**Cause.** Each of them went by the type that clients see, which is `text`.

**Fix.** The declared columns of files keep their kind of string, and every scan drops their padding, also from the values of folders and partitions.
A materialized view stores the types that `CREATE TABLE AS` does. The change of a `bpchar` column's type is refused, since it would have to rewrite the files.
Such a parameter is a `bpchar`.

**Test.** `tests/test_files.py::test_padding_does_not_count_in_a_column_of_files_that_is_declared_as_char`,
`tests/test_types.py::test_a_copy_keeps_the_chars_in_arrays_and_rows` and the two after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
