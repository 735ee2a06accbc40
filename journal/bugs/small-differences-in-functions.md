# `ILIKE`, `initcap`, `split_part` and others differ from PostgreSQL

Wrong answer. Fixed.

**How it showed.** `ILIKE` folded case in one way for a constant pattern and in another for a column. `initcap('ßa')`,
`split_part` from the end, `sha256('\x41')`, `numeric` to `real`, `IN` over `real`s, `pg_typeof` with `COLLATE` and the groups of
`(a|ab)(b?)` differed too.

**Cause.** Most were a library's functions, with the library's rules.

**Fix.** Each follows PostgreSQL. The library's automata fill groups by Perl's rules, and trying the longest words first mended only
choices among plain words. Now they only find the match, and `functions/dissection.rs` divides it as PostgreSQL does.

**Cost.** Reading a group takes a few more passes over the match, if the pattern has a choice, or repeats more than single characters.
Taking the host from a URL in that way was seven times as slow as with a pattern that needs none.

**Test.** `crates/sql/tests/logic/text.slt` and `numbers.slt`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
