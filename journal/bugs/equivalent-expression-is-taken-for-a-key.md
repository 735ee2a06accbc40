# An expression is taken for a key of grouping sets that it only resembles

Wrong answer. Open.

**How it showed.** With `GROUPING SETS (k, k % 2)`, `mod(k, 2)` is null in the set of `k`, and PostgreSQL's in the other. So it is for `k + 1::bigint` beside the key
`k::bigint`, and for `day + interval '1 hour'` beside `day::timestamp`. Beside `k::numeric`, `round(k, 1)` differs the other way round.

**Cause.** Both engines look for keys after they have added casts and spelled forms out, but PostgreSQL has other operators and so adds other casts. The
standard allows only columns as keys, and does not decide.

**Fix.** None. Taking a part for a key only where it is written as that key was built. It mended some of these, and broke as many that now agree with PostgreSQL,
such as `k + 1.5` beside `k::numeric`, `k || 'x'` beside `k::text`, and `BETWEEN` beside `k >= 1`. Refusing a part that could be read both ways would refuse those, and miss
`round`. Refusing all such sets would refuse the everyday `ROLLUP (at::date, at)`. To agree in every case, we would need PostgreSQL's catalog of operators.

**Test.** `tests/known_issues/test_queries.py`
