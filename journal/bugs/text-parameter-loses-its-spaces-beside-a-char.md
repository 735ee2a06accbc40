# A text parameter loses its trailing spaces beside a `char(n)`

Wrong answer. Fixed.

**How it showed.** With `ab` in a `char(4)` and a parameter of `ab` and two spaces, `code = ANY(ARRAY[$1])` was true, where PostgreSQL 15 says false. So was `code = $1` if the client declared the parameter as `text`.
A `varchar` or `char` parameter gives PostgreSQL's answer, and so do `ARRAY[$1::text]` and a literal in the array.

**Cause.** PostgreSQL makes `text` of a parameter without a type inside `ARRAY[..]`, and the spaces of `text` count. Here a string parameter that is not a `char` was bound like a quoted literal,
whatever its declared type, and so became a [`char(n)`](trailing-spaces-count-in-char.md) beside one.

**Fix.** A parameter beside a `char` is described as `bpchar`, and [declared types are obeyed](../one-sql-type.md#parameters).
The first fix did only the second half, and was undone. `code = $1` was still described as `text`, and some drivers declare what they were told.
They then missed a row's own padded key, and `DELETE ... WHERE code <> $1` deleted it.

**Test.** `tests/test_described_types.py`, which sends each condition its value without a type, as each kind of string, and as it was described

**Found by** a tester of the clients.
