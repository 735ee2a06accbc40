# A real `numeric`

**Decision.** A number is an Arrow decimal wherever PostgreSQL gives every row the same scale. Anywhere else it has a scale for
each value, and PostgreSQL's digits. Where a column can have only one scale, an exact value must fit and an inexact one is rounded.
That last rule, with its states and its 16 places, was later replaced: [only a declared scale rounds](only-a-declared-scale-rounds.md).

## The problem

A quotient was a `decimal(38, 16)`. To show PostgreSQL's digits, a pass computed it a second time as JSON text, and guessed which form
each reader needed. The pass had ten flags for each value, and each wrong guess gained a rule: about twenty pages in [bugs](bugs) are about it.
It still gave wrong answers in recursions and for huge literals, and `sum(a / b)` took 810 ns a row.

## Options

| Option | |
|---|---|
| Fixed rules for each result's scale, as in Trino | The least code and the fastest. But it drops digits that were right, and PostgreSQL could no longer judge our answers. Not built |
| A scale for each value, stored in a second, hidden column | Keeps everything. But Spark's `INSERT` would need a column list. Not built |
| The same type, sent to Flight clients as text | Every dataframe would get strings for `avg`. Built, behind the header `crossdock-exact-numeric` |
| A scale for each value in expressions, and one rule where they are stored | Chosen |

## How it works

- **A value** is a scale and signed units in a `BinaryView`. Up to 23 digits lie inside the view, so a kernel reads them with one shift.
- **Kernels** try checked 128-bit arithmetic, and compute a row again with big integers if that fails. The general code defines the answer.
- **Keys** are a sign, the place of the point and the digits without trailing zeros. `1.0` and `1` are variants of each other, as `0.0` and `-0.0`
  are, so no join, group, sort or spill had to change. Only `RANGE` frames did, because they measured keys on a line of 128-bit integers.
- **A sum** is exact and has the largest scale of its terms, so it does not depend on their order.
- **The type** carries the scale that a table or Flight gives it. With 16 places for all, `wei / 1e18` would have lost two that it had before.
- **A plain `numeric` column** stays a decimal for as long as it is only compared, grouped or sorted. Its files are skipped as before.

The type also says how exact its values are. Two states were planned, exact and inexact, and each of four more prevents a known failure:

| State | Without it |
|---|---|
| Stored: exact, but its products with fractions are not | The ninth `SET balance = balance * 1.05` fails |
| Residual: a sum or difference of inexact values may be rounded to zero | `100 - sum(percentage)`, or a balanced ledger's `sum(amount / rate)`, is "too small to hold" |
| Mixed: inexact, beside given digits past the 16th | `1.000000000000000001 UNION ALL 1 / 3.0` stores a 1 |
| Floating: a variance, whose column is a double | The variance of times in milliseconds over 20 years overflows 22 digits |

Floating first overrode every other state, so a `numeric(38, 18)` or a large `bigint` in a `UNION` with a variance was silently stored as a double.
Such a column is now Mixed if the exact branch's type allows more than a double's 15 digits. A huge variance there is an error. `coalesce(stddev(x), 0)` is still a double.

Residual has a price: a sum of quotients that are all tiny is rounded to zero too. The error is still at most half of the last place.

Mixed goes by types, so it cannot see that a row of `text::numeric` has 18 places, and `coalesce(text::numeric, a / b)` rounds that row. The old pass refused it.
To call the expression exact would refuse ordinary quotients, which have 20 places. Likewise `wide + a / 3` stays inexact, because as Mixed it would be refused
even where `wide` is 2. Only a mark on each value could tell those rows apart, and that [was added later](bugs/given-number-beside-a-quotient-is-rounded.md).

An exact product first had up to 28 places whatever its factors. But the 16 of a number from text are only nominal, so a price times a quantity from JSON
overflowed at 10¹⁰. Now only two declared scales get more than 20, and only if that holds all their places.

A constant zero takes the scale of the decimal beside it, so it shows as `0.00` where PostgreSQL shows `0`. Otherwise every
`sum(CASE .. ELSE 0 END)`, the main job's too, would leave the decimal kernels for a difference in trailing zeros.

## Measurements

`benchmarks/arithmetic.py` gives the cost of whole queries. The kernels alone, compiled with `-O` and run on a busy machine, took 26 ns a row
to divide two prices and sum the quotients, and 18 ns to trim and sum a stored plain `numeric`. A sum of stored decimals
[took 5 ns](exact-arithmetic.md), so that is the price of the type. Declare a scale where it matters.

`tests/fuzz/digits.py` compares random queries with PostgreSQL 15, to the last zero. Its first 900 found one difference. I had taken the scale of a logarithm
from its true size, but PostgreSQL estimates that from the operand's first eight digits at most, so `ln(exp(10.0))` had a place too few.
Another 3,470 found one more, where PostgreSQL is off: it rounds `exp(-0.00000001)` up, though the 17th place is a 4. We keep the nearest value.

Two differences are deliberate. PostgreSQL 15 gives 0 for `power(0.1, 20)`, and we keep its digits. And a value has at most 400 digits on each side of its point,
which bounds the work on one row. An earlier difference is gone: a quotient beyond 10¹⁶ now loses its fraction, as it does there.

## What is not mended, and why

**A stored plain `numeric` keeps 16 places and no trailing zeros.** Iceberg's decimal has one scale, and every other way to store a number
makes the column unusable or unwritable in other engines. No given digit is lost, since that is an error. A stored third is 0.3333333333333333, as
in a `numeric(38, 16)` of PostgreSQL, and as there it does not equal `1 / 3.0`. The old pass rounded a new quotient wherever it might meet a stored one.
That kept `ratio = a / b` true, which is a real loss. But nothing tells a stored quotient from the same digits that somebody wrote, so it also made
different numbers equal, and `=` disagreed with `-` and with `DISTINCT`. Now a comparison is true of the values that a query shows. Write `ratio = round(a / b, 16)`.
A quotient that a client sends back with 20 places cannot be told from given digits either, so it is refused.

The next two were mended later. Their pages say how.

**A column that an old version made from a query rounds.** Its metadata [equals that of a declared column](bugs/older-numeric-column-from-a-query-rounds.md),
so no system could tell them apart. It is shown with its scale, and behaves as that type does. `ALTER COLUMN .. TYPE numeric` converts it.

**A table that is made from Parquet has the file's scale.** That is the column's type in the file, and PostgreSQL also rounds in a copy of a `numeric(3, 1)`.
A file does not say whether its writer inferred the scale. [To refuse rounding](bugs/table-from-parquet-rounds-to-an-inferred-scale.md) failed `SET price = price * 1.1` on every loaded table.

**`sum(real)` is a double.** PostgreSQL adds in single precision, so its answer depends on the order of rows, and 16,777,216 plus 1 is 16,777,216.
Ours is the exact sum, rounded once. Retries need that, and a cast to `real` gives the narrower type.

**`round(integer)` is a `numeric`.** PostgreSQL makes a double of it, and so rounds 9007199254740993 to another number. Ours is the integer itself.

## On release builds

`benchmarks/arithmetic.py` ran on a quiet machine, three times for each commit, in turns. The figures are nanoseconds of CPU a row, with the scan, to the nearest 5.

| | a7173281 | f366a2ff |
|---|---|---|
| `sum(a / b)` | 595 to 745 | 40 to 45 |
| `avg(a / b)` | 600 to 675 | 40 to 50 |
| `max(a / b)` | 765 to 940 | 145 to 170 |
| `count(DISTINCT floor(a / b))` | 785 to 875 | 125 to 130 |
| `sum(a * b)` | 10 | 10 to 15 |
| `sum(plain * b)` | 55 to 65 | 60 to 65 |
| `max(plain)` | 20 to 25 | 20 to 25 |
| `sum(round(a / b, 2))` | 30 to 45 | **55 to 65** |
| `count(*) FILTER (WHERE a / b > 100)` | 20 to 25 | **45 to 55** |
| `sum(plain)` | 30 to 35 | **50 to 55** |
| `stddev(a)` | 5 to 10 | **20** |

The last four became dearer, and were [mended later](estimated-quotients.md). The main job did not change: on cold S3 it took 8.92, 8.90 and 9.22 s before, and 8.90, 8.83 and 9.05 s after.
With a worker killed it took 9.61, 10.06 and 9.83 s, and then 9.74, 9.80 and 9.85 s.
