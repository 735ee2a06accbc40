# Comparing two long rows aborts the coordinator

Crash. Fixed.

**How it showed.** `(a, a, ...) < (1, 1, ...)` with 16,000 fields ended the process.

**Cause.** The comparison became an expression two levels deeper for each field. Only an expression's size was limited, and aliases,
subscripts and pushed-down conditions also make depth without nesting in the text.

**Fix.** Rows are compared by halves, and may have 1,664 fields. Every bound expression may be 1,600 high, and predicate pushdown stops at
that height.

**Test.** `statements_that_are_too_deep_or_would_explode_are_refused` and `the_longest_rows_can_be_compared` in
`crates/sql/tests/sql/errors.rs`

**Found by** the outside review of 5eb2023.
