# What the SQL layer takes from DataFusion

## The problem

Analysts know PostgreSQL, and an answer must be exact or an error. The plan was to bind with
`datafusion-sql`, optimise with a chosen list of DataFusion's rules, and patch the faults that we knew of,
such as `EXCEPT ALL`. The question was how many we did not know of.

## What we measured

We wrote 168 statements over four tiny, awkward tables, before running any of them. They were the first
version of `tests/sql/`. They aim at hard corners, so the shares below say nothing about everyday queries.

**The whole engine**, against DuckDB. This was DataFusion 55.0, the newest Python package that we could
install. 56 answers more subqueries, so the middle two rows are probably lower there.

| Outcome | Statements |
|---|---|
| Right | 102 |
| Refused while binding | 23 |
| Refused later | 36 |
| Wrong | 7 |

The wrong answers:

- `EXCEPT ALL` drops too many rows, and `INTERSECT ALL` keeps too many.
- `WHERE (a IN (SELECT ..)) IS NULL` finds nothing: the test is never null.
- A correlated `EXISTS` ignores its `OFFSET`.
- A common table expression with `random()` gives each reader different rows.
- `SELECT *` over `RIGHT JOIN .. USING` has its columns in the wrong order, and over two `FULL` joins
  it has the key twice.

**The binder alone, in 56.1.** It refused 17 of 161; the other seven needed array and series hooks that the
probe lacked. One of the 17 was only a missing function. Eight had one cause: a column is known by its
printed form, so `SELECT a, a`, `SELECT count(*), count(*)` and `SELECT d::INTEGER, d::FLOAT8` all fail with
"Projections require unique expression names". The rest were `FETCH FIRST`, `GROUP BY ()`, lists inside
`ROLLUP`, `HAVING` without a key, an inner `WITH` that reuses a name, an outer query's aggregate,
`ARRAY(subquery)` and an integer times an interval. Both faults of `USING` were still there.

## Options

1. **DataFusion's binder and optimiser.** Not built. Constant folding wraps on overflow, there is no join
   ordering, and 41 statements above failed or went wrong after binding. Each rule that we
   kept would have needed an audit, and the two hardest passes would have been ours anyway.
2. **Its binder, then our types and rewrites.** Built, and it ran the first queries: commit `aa44033`. The
   translation was short, but the faults above are inside the binder. Working around them means rewriting
   the syntax tree first, and to rewrite `USING` or `*` one must already have resolved the names.
3. **Our own binder over `sqlparser`.** Chosen, in `369f010`. A column has an identity rather than a name,
   which removed the largest group of failures and is also what join ordering and decorrelation need.

## What we still take

`sqlparser`'s tree, DataFusion's `ScalarValue`, and [some of its functions](outside-test-suites.md). At first we took the parser and the functions'
signatures too. [The parser](the-parser.md) and [the signatures](one-registry-of-functions.md) are now ours.

## What it costs

We own about 3,000 lines of binder, and its bugs. Parsing, binding and optimising a two-table query with
date arithmetic, grouping and a sort took 0.58 ms (median of 21, on a busy machine). Half of that was our
token rewriting, which split its patterns anew for every token; they are now tables.

## What we guessed wrong

- We expected the risk to be in the optimiser's rules, and the binder to be safe. Two of the seven wrong
  answers were the binder's.
- DuckDB is not always the judge. It compares rows that hold nulls as if null were a value, rounds a quoted
  number to the column's scale before comparing, and rounds floats away from zero on ties. For such cases
  `tests/test_sql.py` states the answer that PostgreSQL's rules give.
- Its division of decimals is in floating point. At scale factor 0.05 that breaks an exact tie in TPC-DS
  query 57, and rounds 43 / 40 to 1.07 in query 78. We checked both by hand, and the test removes that noise
  from DuckDB's copy of the two queries rather than loosen the comparison.
