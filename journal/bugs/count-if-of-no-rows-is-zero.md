# `count_if` of no rows is 0

Wrong answer. Fixed.

**How it showed.** It is to mean what it does in DuckDB, which gives null unless some row's condition is true or false.

**Cause.** It was restated as `count` with a filter.

**Fix.** It is the `sum` of its condition as an integer.

**Test.** `crates/sql/tests/logic/extensions.slt`

**Found by** a developer, reading the documented differences.
