# A text parameter loses its trailing spaces beside a `char(n)`

Wrong answer. Open.

**How it showed.** With `ab` in a `char(4)` and a parameter of `ab` and two spaces, `code = ANY(ARRAY[$1])` was true, where PostgreSQL 15 says false. So was `code = $1` if the client declared the parameter as `text`.
A `varchar` or `char` parameter gives PostgreSQL's answer, and so do `ARRAY[$1::text]` and a literal in the array.

**Cause.** PostgreSQL makes `text` of a parameter without a type inside `ARRAY[..]`, and the spaces of `text` count. Here a string parameter that is not a `char` is bound like a quoted literal,
whatever its declared type, and so becomes a [`char(n)`](trailing-spaces-count-in-char.md) beside one.

**Fix.** One was tried and undone. It kept the spaces of a parameter that was declared as `text`. But `code = $1` is described as `text` here, where PostgreSQL says `bpchar`, and some drivers
declare what they were told. They then missed a row's own padded key, and `DELETE ... WHERE code <> $1` deleted it. The description would have to be mended first.

**Test.** Expected to fail: `tests/known_issues/test_queries.py::test_the_trailing_spaces_of_a_text_parameter_count_beside_a_char`

**Found by** a tester of the clients.
