# One meaning for a query

**Decision.** Rows that could differ between two runs are computed once, and every reader reads that one output. Where
they cannot be, the copies are made to agree. What is left is refused by name. `tests/test_one_meaning.py` checks it.

## The problem

Several rewrites read a subquery twice. `x IN (..)` asks whether some row matches, and separately whether some row is
null. A correlated subquery takes its outer values from a copy of the outer rows. With `random()`, or a `LIMIT` among
ties, two copies can give different rows, and the answer is then one that no single run could give.

Sharing mends that, since a stage's winners never change. But a subquery that reads an enclosing query, or the previous
round of a recursion, has no one output to share.

## Copies that cannot be shared

| Option | |
|---|---|
| Refuse every second reader of a `LIMIT` or a window | Would refuse the first three rows of each group in an `IN`, which is common. Not built |
| Decorrelate the subquery once, and share the result | Its readers stand at different depths, with different outer values. Not built |
| Extend each order by every column that is read | Chosen. Only rows that no reader can tell apart still tie |

That does not help `random()`, nor a `last_value` whose frame ends with its peers, since a longer order would move the
frame. An `IN` over such rows reads them once, and compares every row with the value. A second reader of such a `WITH`
is refused.

## Draws for each row

Decorrelation runs a subquery once for each distinct outer value. So `ORDER BY random() LIMIT 1`, the usual way to
pick a partner for each row, gave all rows of a group the same one. Now each outer row gets a random number, and the
subquery's volatile calls read it. Decorrelation itself did not change: it sees one more outer column. Two equal rows
that drew the same number would merely share their draws.

It costs what it does in PostgreSQL, a row for every pair. Picking from 100 candidates for each of 100,000 rows took
1.9 to 2.0 CPU s on a busy machine.

Equal values that can be told apart, 0 and -0 or a month and 30 days, go into the subquery as text, unless it only
compares them.

## What we had missed

Trying `random()` in every construct that we spell out with others found four more:

- `(a, b) <= (c, d)` drew `a` twice, and lost a quarter of the rows that it should have kept.
- `avg(..) FILTER (WHERE random() < 0.5)` could be split into a sum and a count, each with its own draws. And each
  grouping set drew a row's `sum(random())` anew, so the subtotals did not add up.
- `(SELECT random())` in the step of a recursion was drawn again in each round.
- `nullif(random(), ..)` was said not to exist.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

- Every kind of join, with `ON`, `USING` and its alias, `NATURAL` and `LATERAL`.
- A table's row as a value: `count(t.*)`, `md5(t::text)`, `old IS DISTINCT FROM new`.
- Subqueries wherever an expression may stand, correlated to any depth: scalar, row, `EXISTS`, `IN`, `ANY`,
  `ALL` and `ARRAY(..)`.
- `WITH`, `WITH RECURSIVE` and `MATERIALIZED`. All readers of a common table expression see the same rows, in its order if it has one.
  A correlated subquery that calls `random()` draws anew for each outer row; an uncorrelated one draws once.
- The order of a sorted subquery, of `VALUES` and of a function in `FROM` lasts through the filters, expressions, `unnest`, `OVER ()` and `LIMIT`
  of the query around it. It orders that query's `array_agg` and `string_agg`, and its windows if none has another `ORDER BY`. A join loses it, as does any set operation but `UNION ALL`.
  A recursion gives its rounds in turn. `UNION ALL` gives its branches in turn, each in its own order, but a subquery or an aggregate above it
  may mix them if one has no order and some hundred thousand rows.
  In `FROM t, unnest(t.list)`, each row's elements stay together and in order, unless `WHERE` has `IN` or `EXISTS`.
- `UNION`, `INTERSECT` and `EXCEPT`, with and without `ALL`.
- `GROUPING SETS`, `ROLLUP`, `CUBE` and `GROUPING`. Aggregates with `DISTINCT`, `FILTER`, `ORDER BY` and `WITHIN GROUP`.
- Windows, named or not, with `ROWS`, `RANGE` and `GROUPS` frames and `EXCLUDE`.
- A `LIMIT` ends an endless recursion or a huge series, also through subqueries, `lag`, `lead` and frames of `ROWS`. For a recursion, it may be correlated,
  and a constant bound on `row_number() OVER ()` does as well.
- A `LIMIT` or `OFFSET` that is a subquery or reads an enclosing query. `TABLESAMPLE`, which always samples single rows.
- `DISTINCT ON`, `FETCH .. WITH TIES`, `VALUES`, `TABLE`, `generate_series`, `unnest` and `WITH ORDINALITY`.
- The everyday functions of numbers, text, regular expressions, dates, time zones and arrays, with `to_char`,
  `to_date`, `to_timestamp`, `to_number`, `OVERLAPS`, `SIMILAR TO`, `LIKE ANY` and `rank(..) WITHIN GROUP`.
  `tests/expressions.txt` shows most of them, with answers recorded from PostgreSQL.
