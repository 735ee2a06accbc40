# `ILIKE`, `initcap`, `split_part` and others differ from PostgreSQL

Wrong answer. Partly fixed.

**How it showed.** `ILIKE` folded case in one way for a constant pattern and in another for a column. `initcap('ßa')`,
`split_part` from the end, `sha256('\x41')`, `numeric` to `real`, `IN` over `real`s, `pg_typeof` with `COLLATE` and the groups of
`(a|ab)(b?)` differed too.

**Cause.** Most were a library's functions, with the library's rules.

**Fix.** Each follows PostgreSQL. In a regular expression, alternatives that are plain words are tried longest first. Other groups
that could take more or less of one match still take what they would in Perl, since the library's automata cannot do otherwise.

**Test.** `crates/sql/tests/logic/text.slt` and `numbers.slt`, and for what is left, `tests/known_issues/test_queries.py`
