# A text parameter loses its trailing spaces beside a `char(n)`

Wrong answer. Fixed.

**How it showed.** With `ab` in a `char(4)` and a parameter of `ab` and two spaces, `code = ANY(ARRAY[$1])` was true, where PostgreSQL 15 says false. So was `code = $1` if the client declared the parameter as `text`.
A `varchar` or `char` parameter gives PostgreSQL's answer, and so do `ARRAY[$1::text]` and a literal in the array.

**Cause.** PostgreSQL makes `text` of a parameter without a type inside `ARRAY[..]`, and the spaces of `text` count. Here a string parameter that was not a `char` was bound like a quoted literal,
whatever its declared type, and so became a [`char(n)`](trailing-spaces-count-in-char.md) beside one.

**Fix.** A value with trailing spaces that was declared as `text` or `text[]` reaches the binder in a type of its own. In a statement that has a `char`, it is bound as `$1::text` is.
So is a parameter without a type whose first use is in `ANY(ARRAY[..])`. The inferred type could not serve for this, since `code = $1` is described as `text` too.

**Cost.** Such a statement is bound twice, and there the parameter no longer passes for a literal of another type.

**Test.** `tests/test_types.py::test_the_trailing_spaces_of_a_text_parameter_count_beside_a_char`

**Found by** a tester of the clients.
