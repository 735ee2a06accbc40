# Fuzzing the SQL

**Decision.** Random queries run on a real cluster and are compared with DuckDB. Where the two differ, a PostgreSQL
server decides. The code is in `tests/fuzz/`, and `python -m fuzz SEED` replays and shrinks one query.

## The problem

The binder, the decorrelation and the optimiser are our own. TPC-H, TPC-DS and hand-written cases only try what their
authors thought of. And the paths that matter most, such as a split hot key or a spill, need large data before they
run at all.

## Choices

| Question | Chosen | Rejected, on reasoning alone |
|---|---|---|
| Who is right? | DuckDB, then PostgreSQL | DuckDB alone, with a list of excuses. Each excuse would also hide our own bugs |
| Queries with several right answers | Never generated. Where order picks rows, only identical rows tie | A checker that knows every answer that is allowed |
| Floating point | Short binary fractions, whose sums are exact. A quotient may only be a query's last column, compared to 1e-9 | A tolerance everywhere, which fails once a rounded value is a key |
| Spills of small data | A setting that caps a task's first attempt at 16 to 256 kB. Attempts that cannot manage are retried, which tests that too | Large tables for every query. They are kept for seeds from one billion on |
| Shrinking | Each part of the text carries its simplest stand-in | A syntax tree in Python |

A seed also draws the size of tasks and of broadcasts. About once a second, a busy worker is killed and its disk wiped.
After each 500 queries the cluster's own records must show what was forced.

## What it found

The first 15,000 queries gave 36 reports. None of those that we could repeat was a wrong row of ours. They were errors
on valid queries:

1. `SELECT concat(j / 10, 'x') .. GROUP BY j / 10` was refused. A call folds the constants in its arguments, so the key no
   longer matched. This is the one that analysts would have met first.
2. A subquery inside an aggregate inside a `CASE` gave an internal error. It was guarded by a condition that does not
   exist until after the aggregation.
3. `x IN ((SELECT ..), 7)` was a syntax error. So was `ROLLUP ((a) + 1)`, found later.
4. `= ANY (ARRAY[a, b])` became a subquery, and so was refused in a `FULL JOIN`.
5. `string_agg(DISTINCT (SELECT ..), ',' ORDER BY (SELECT ..))` was refused.

Reading the code and probing by hand against PostgreSQL found what the generator cannot make:

6. **Lost rows.** A subquery's outer values were copied rather than shared when they were themselves correlated. With
   `random()` or an unordered `LIMIT` among them, the copies disagreed. Such a join now waits for the one around it. The
   first fix had a bug of its own, which the fuzzer found over the large table.
7. **A wrong date.** A subquery ran once for the outer values `'1 month'` and `'30 days'`, because they are equal.
8. `CASE WHEN k <> 0 THEN (SELECT sum(j / k) ..) END` divided by zero.
9. A sum of 38-digit values could overflow in parts that the query never asked for.

Correlated queries over half a million orders showed three plans that were right but quadratic. Each was cancelled
after 8 s on a busy machine before its fix:

| Subquery | Fix | After |
|---|---|---|
| Correlated by a formula, such as the same month | The outer side computes the formula first | 0.1 s |
| An inner `EXISTS` that reads the outermost query | It takes only the outer columns that it reads | 0.6 s |
| `NOT EXISTS` a later event, with a hot key | Compare with each key's latest | 0.3 s |

## The runs after the last fix

111,500 queries on fresh seeds gave no wrong answer. One, seed 500684, passed the limit of 20 s on a starved machine.
Given more time it equalled DuckDB's answer in 54 s, and without the forced settings it took 2.5 s.

Two runs of 36,000, from seeds 400000 and 600000, went to their end and have full counts. The other 39,500 queries were
the finished rounds of two runs that we stopped early, from seeds 500000 and 540000.

| Of 72,000 queries | |
|---|---|
| Equal to DuckDB | 65,688 |
| Equal to PostgreSQL, where DuckDB refused or failed | 5,954 |
| Equal to PostgreSQL, where DuckDB differed | 334 |
| Failed as PostgreSQL does | 23 |
| Neither judge could answer | 1 |
| Broadcast a side, joined by partitions, split a hot partition | 24,268, 13,283, 3,500 |
| Aggregated in two phases, sorted by ranges | 16,703, 10,191 |
| Spilled | 5,122 |
| Retried with more memory, retried after a kill | 2,963, 2,873 |

A later build, `1e1d721`, ran 9,000 more and 200 over the large table, with two reports. In seed 704460 the generator had
written a cast that does overflow, on a row that the judges never computed; the generator is mended. Seed 1000001562
timed out on a busy machine, and equalled PostgreSQL's answer in 10 s when replayed.

## Widening it

The first generator sized every join as if it were a cross product, so its large table met only tiny ones, and its
filters seldom let a scan skip anything. `reports.py` adds what analysts write: joins on keys, conditions on the column
that the files are sorted by, first rows and extremes. A fifth of the small seeds are such reports, and four fifths of
the large ones. About a third of the tables are now partitioned, and written by the cluster. Intervals, named windows
and subqueries as grouping keys are new too. Seeds named above belong to the earlier generator.

| Found | By |
|---|---|
| **Lost rows.** Truncating the least integer wraps around, so its partition was pruned from `x < 0` | Reading, while choosing partition keys |
| **Other rows.** A sorted `WITH` that was shared lost its order, as did a sorted subquery beside a scalar one. SQL allows it, but neither judge does it | By hand |
| `a LEFT JOIN b JOIN c ON b.x = c.x` stayed an outer join, and once led to a cross product that took over 40 s | The large tables |
| A subquery as a key of `ROLLUP`, and a set operation leading an `IN` list, were syntax errors | The small tables |

After those fixes, 60,000 small and 5,500 large queries gave no wrong row, and four reports. Two were timeouts on a
starved machine, and took 4.2 and 2.2 s when replayed. In one, DuckDB compared rows with nulls wrongly and PostgreSQL timed
out. The last was a refusal to find a `ROLLUP`'s key in `GROUPING`, which is mended. The large tables are where
aggregation below a join and scouts are likeliest: 7 and 57 of the last 2,500.

[One meaning for a query](one-meaning.md) has those that need `random()` or ties, which the generator cannot judge.

## By hand, at scale

The generator's tables are too small to show a plan that needs too much room, and its numbers seldom land on a tie. So we wrote 266
queries over Harrowgate at 3 million orders, and compared 153 expressions with PostgreSQL over 9,000 of its readings and as many orders.

| Found | Now |
|---|---|
| **Wrong digits.** A double became a `numeric` by its shortest text, where PostgreSQL keeps 15 digits. A rounded percentile differed for 45 depots of 370 | 15 digits. 400,000 awkward doubles agree with PostgreSQL |
| **Wrong bucket.** `width_bucket` of a `numeric` went through doubles, and misplaced 111 weights on an edge | Exact |
| `x = ANY (ARRAY(subquery))` exchanged a copy of the array with every row, and spooled 32 GiB before the store refused more | A semi join, in 0.09 CPU s |
| `x = ANY (column)` did the same | The array is searched in place |
| `(array_agg(x ORDER BY y))[1]` kept its whole group, and was refused in 256 MiB | It keeps one row |
| `count(DISTINCT x)` beside an `array_agg` kept its values in memory, and was refused too | Two aggregations, as it is elsewhere |

`> ALL (column)` and its like still exchange the array with each row. For the hot key's ordered `string_agg` we tried, in SQL, joining
4,096 rows at a time below a sort. That cost ordinary groups 36 to 40% more CPU, and the hot key was still refused in 256 MiB.

## The latest full run

Seeds 200,000 to 299,999, on one build (85b5f0e), in eight minutes on ten jobs. No rows were wrong.

| Queries | |
|--:|---|
| 90,613 | Equal to DuckDB |
| 9,372 | Equal to PostgreSQL, where DuckDB failed (9,003) or differed (369) |
| 12 | Failed as PostgreSQL does |
| 2 | No judge could answer |
| 1 | Refused with 0A000, which the fuzzer counts against us: seed 225524 reads twice a correlated `WITH` that picks among a window's peers |

Of them, 7,866 spilled, 5,776 split a hot partition, and 3,591 were retried after a worker was killed. Another 3,000
over large tables gave no wrong rows either: 11 had no judge, and one met the same refusal (seed 1000101537).

## Can it fail?

We planted five defects, one at a time, and ran from seed 0.

| Defect | First seed to fail |
|---|---|
| A correlated `count` over no rows is null | 5 |
| A hot partition is split even where its rows must stay together | 5 |
| The kept side of an outer join is broadcast | 139 |
| `ts::date <= day` leaves out that day | 1,734 |
| A filter crosses the keys of a `FULL JOIN` | Not found in 3,000 |

CI runs seeds 0 to 1,499, so it catches the first three. A bug that needs three particular things at once needs the long run.

## What we guessed wrong

- We expected wrong rows from decorrelation. The errors were nearly all in the binder and the parser.
- The first killer broke the promise that it was testing. On a starved machine it killed a second worker of three
  before the first was back, and it killed one slow task 14 times, until that was taken for a task that kills workers.
  Sixteen queries failed with 58000. It now waits for the worker, and kills at most four times in a query. Three early
  reports that did not repeat were probably the same, but their first answers were not kept. Now they are.
- DuckDB is not always right. It differs in about one query of 200, for instance by comparing rows that hold nulls as if
  null were a value.

## What it does not try

Queries that should fail, text made from floats, and most functions: `tests/expressions.txt` has those. Two in five of
its queries return no rows, which tests less than it seems to.
