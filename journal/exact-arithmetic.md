# Exact arithmetic, and what it costs

**Decision.** Every sum is exact until its last step. Floating-point `sum`, `avg`, and the variance, covariance and
regression families give the same bits however rows were divided, spilled or retried. Whether an integer or decimal
sum overflows depends only on its total.

## The problem

A retried task may see its rows in another order, and a partial aggregate may flush at other moments. With ordinary
floating-point addition the same query then gives different digits on different days. With checked integer addition
it fails on one day and not on the next. DataFusion's sums wrap around silently.

## Floating point

| Option | |
|---|---|
| Compensated (Kahan) summation | More accurate, but still depends on the order. Not built |
| Rounding every value into a few fixed bins | Free of the order, but inexact, and no help to the variance. Not built |
| One fixed-point number that spans all doubles | Exact, but over 260 bytes a group. Not built |
| A 128-bit integer times a power of two, with a longer number on the heap for what does not fit | Chosen: exact, and 32 bytes a group for data that spans few powers |

Products of two doubles are added in the same way. So the variance is `(n·Σx² − (Σx)²) / n(n − 1)` in integers of any
size, rounded once. That formula is notorious for cancellation, but here nothing has been rounded that could cancel.
`avg` divides the rounded sum, and `stddev` and `corr` take a square root, so those round twice, always in the same way.

Nanoseconds a row in the aggregate functions alone, from `perf`, for 100 million rows in 1,000 groups, on a busy
machine. Two to four runs of each. There is no inexact `sum` to compare with, so `max` of the same doubles stands in.

| Call | ns a row |
|---|---|
| `max` of doubles | 1.9 to 2.5 |
| `sum` of doubles from 0.37 to 37 million | 7.0, 7.1 |
| `sum` of doubles spread over 260 powers of ten | 13 to 20 |
| `stddev` of the first | 13 to 16 |
| `sum` of `numeric(12,2)` | 1.3, 1.8 |
| `sum` of `numeric(38,20)`, in which no value fits 64 bits | 4.8, 5.9 |

So exactness costs about 5 ns a row for a float sum, or one CPU second for 200 million rows. I guessed that counting
leading zeros was much of that, and added a path without it. It took 7.1 and 6.5 ns, and was dropped.

The answers differ from DuckDB's in the last digits, and the tests say which is right: a sum of 120,000 readings is
230147.648 here and in Python's `math.fsum`, and was 230147.64799999562 in DuckDB.

## Integers and decimals

A sum is one 64-bit word. When that would overflow, it is moved to a 256-bit total kept beside the table, and starts
again. Only the final total is checked against the result's type. The first version kept 128 bits for every group;
[hash-aggregation.md](hash-aggregation.md) says why that was slow.

Result types are PostgreSQL's. Quotients, averages, variances and powers of exact numbers have [a scale for each value](a-real-numeric.md).

Decimal operators take three paths. If the operands' types show that the result fits, nothing is checked. Otherwise,
if every value in the batch fits 64 bits, the results are checked together afterwards. Only then is 256-bit arithmetic
used. Arrow's kernels were not used for decimals because they truncate quotients, and check that a result fits 128
bits rather than its precision.

## Sums in parts

The optimiser also splits sums: below a join, under grouping sets, and beside a `count(DISTINCT ..)`. A part is then an
ordinary column, and could overflow where the total does not. At first only sums of 38 digits were left whole, so two
thousand values of 35 digits failed under one plan and not under another.

| Option | |
|---|---|
| Split only what has at most 25 digits | Right, but a price times a discount already has 31, and would lose these rewrites. Not built |
| Parts of 256 bits | Every operator and the block format would need a new type. Not built |
| Two columns: the low 128 bits, and what they carry | Chosen. It is the partial state that the sum already had, so the total is a merge |

A part of up to 25 digits has room for ten trillion rows, and stays one column. So does a part of a sum of `integer`,
which is now a decimal. A `ROLLUP` of 50 million values took 0.65 CPU s at 20 digits, and 0.74 at 31 or 38, three times
each on a busy machine: about 2 ns a row. Sums of floats and intervals, and averages of over 25 digits, are never split
in this way. Windows and spills merge states, and needed no change.

## Room before the point

A column has one scale, so digits after the point are taken from those before it. We tried what analysts write.

| Query | Before | Now |
|---|---|---|
| `avg(x * x) - avg(x) * avg(x)`, of seconds since 1970 | Overflow: the product had 20 digits after the point | A product that must be rounded anyway gives up to 4 of them, and has 22 before |
| `sum` of a million durations of 23 hours | Overflow: an interval's time part holds 292 years | Whole days move to the days, and the value is equal |
| An average or a quotient over 10²², or such a value compared with one | Overflow | The same, with a hint |
| `1.0 / 3e15 * 3e15` | 0.9 | The same. PostgreSQL gives 1 |

The last two pull in opposite directions, and only [a scale for each value](a-real-numeric.md) mended both. Choosing a quotient's scale
from its operands' types was rejected: a sum always has the type of 38 digits, so every ratio of sums would lose its
fraction.

## Branches

`CASE WHEN x <> 0 THEN 1 / x END` must not fail, but gathering a branch's rows costs more than most branches. A cheap
branch is first run on all rows, and is run again on its own rows only if that fails. A test compares 3,000 random
expressions with an interpreter that takes one row at a time.

## Checking against PostgreSQL

`tests/expressions.txt` holds expressions with the answers recorded from PostgreSQL 15. Its first run showed differences
on 18 lines. Most were spellings of dates that Arrow does not read, and error codes, but two were wrong answers:
`greatest` put a negative NaN last, and `interval '24 hours'` was a different group from `interval '1 day'`. The second
showed that intervals were sorted wrongly too. One difference was left, and its case changed: `cbrt(27)` is 3 here,
and 3.0000000000000004 in that server.

One surprise was in speed. A regular expression match took about 300 ns a row. I blamed compiling it for each batch,
added a cache, and gained nothing. `perf` showed 57% of the query in `memcmp`, comparing the absent flags with the last
row's: an empty Rust string points nowhere, and a masked vector load from nowhere is very slow.
