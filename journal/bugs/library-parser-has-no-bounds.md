# Any user aborts or stalls the coordinator with a `SET`

Crash. Fixed.

**How it showed.** `SET a = (SELECT ... JSON_TABLE(... NESTED PATH ...` 50,000 deep overflowed the stack. `SET a = position(position(...))` took
0.65 s at 18 levels and twice as long for each further one, with no way to cancel it. A text that short is parsed on an I/O thread.

**Cause.** Statements that hold no query are parsed by the library, with its whole grammar. Its limit on recursion leaves out some rules,
and it parses the argument of `position` twice.

**Fix.** The depth of brackets is bounded before any parsing, and the library is not told that `position` is a keyword. Each of its 1,101
keywords was tried in 14 nested forms and 4 repeated ones, and no other did either.

**Test.** `statements_that_are_too_deep_or_would_explode_are_refused` and `the_time_to_parse_does_not_double_with_each_level` in
`crates/sql/tests/sql/errors.rs`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
