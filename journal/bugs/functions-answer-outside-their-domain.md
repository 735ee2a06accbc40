# `sin` of infinity is NaN, and a few other functions differ from PostgreSQL at their edges

Wrong answer. Fixed.

**How it showed.** Every function and operator that PostgreSQL's catalog lists was called with extreme values, on both engines. `sin`, `cos`, `tan`,
`cot`, `sind` and `cosd` gave NaN for an infinite angle, and `degrees` overflowed to infinity. `width_bucket` counted a null threshold. `to_char`
printed an `FM` that came before no code. `#-` and `jsonb_set` refused a path that PostgreSQL ignores in an empty array.

**Cause.** The functions of angles were a library's, which does not check its arguments. The others were cases that had not been thought of.

**Fix.** Each gives PostgreSQL's answer or error, and the functions of angles are our own.

**Test.** `tests/expressions.txt`, and the last case of `crates/sql/tests/logic/arguments.slt`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
