# Other projects' tests, and which functions we borrow

**Decision.** A real PostgreSQL server is the judge of every outside test. Of DataFusion's scalar functions we take
only those on a list, and write the rest. The figures, and how to get them, are in [docs/sql.md](../docs/sql.md).

## The problem

Our own tests held what we had thought of. Analysts will write what we have not. Three suites were to hand, and none
fits as it is. SQLite's and DataFusion's files record their own dialects' answers. All three create keys and indexes,
and update and delete rows, which our tables cannot do.

| Option | |
|---|---|
| Trust each file's answers, with a list of exceptions | Every exception is an opinion, and a wrong answer that the file shares passes. Not built |
| Translate statements for our tables | An emulated `UPDATE` would be more of our code judging our code. Not built |
| Run every statement on PostgreSQL, copy its tables over when they change, and ask both each query | Chosen. It needs no answers, so PostgreSQL's own regression scripts became a third suite |

## What the first runs found

| Suite | Queries | Not PostgreSQL's rows | Internal errors | Errors other than 0A000 where PostgreSQL answers |
|---|---|---|---|---|
| SQLite | 156,989 | 1 | 0 | 0 |
| DataFusion | 10,471 | 47 | 5 | 37 |
| PostgreSQL, 32 scripts | 4,244 | 88 | 2 | 739 |

I expected faults in joins, subqueries and windows. There were two, both in an aggregate that belongs to an outer
query: it left its own subquery behind in the inner one, and another aggregate inside it gave an internal error. A few
differences were ties. Nearly all the rest were in functions, and the worst were in functions that we had borrowed
whole, because they had PostgreSQL's names.

- `array_remove` and `array_replace` changed only the first match. `array_length` of an empty array was 0, not null.
- `generate_series` over dates after the year 2262 gave no rows and no error: it counts in nanoseconds.
- `encode(.., 'base64')` left out the padding. `today()` gave an internal error.
- Ours were wrong too. `to_char` printed a code that it did not know as letters, so `TZH` became `UTCH`. Two quoted
  strings on two lines were a value and its alias. `'2024-07-01 12:00' AT TIME ZONE ..` converted the wrong way.

SQLite's one was `nullif(53, 80.0) / 71`, which we divided as integers. Its 157,000 queries use a few operators on
small integers. 137 queries that I wrote as an analyst might found 12 differences in the first minutes.

## A list of what we borrow

We had taken all of the library's scalar functions but ten. Now we take 49, by name. Arrays, series, regular
expressions and `encode` are ours, and the library of array functions is no longer built. Functions that only
DataFusion has are gone, since nothing checks them.

The list was not enough. I then called each function, operator and cast with awkward arguments, taking the signatures
from PostgreSQL's catalog: 8,613 calls. The borrowed `lpad` and `rpad` panicked on a negative width read from a
column. No suite had done that, since they nearly always pass constants.

CPU seconds for 3 million rows, two runs each, on a busy machine. Reading the text alone takes 0.12.

| Call | Before | After |
|---|---|---|
| `s ~ '7+ depot'` | 0.29, 0.20 | 0.22, 0.23 |
| `regexp_replace(s, '[0-9]+', '#', 'g')` | 1.01, 1.02 | 1.02, 1.15 |
| `substring(s FROM '(dep\|depot) x')` | 0.67, 0.65 | 0.61, 0.66 |
| `string_to_array(s, ' ')` | 0.28, 0.33 | 0.55, 0.58 |
| `ARRAY[g, g + 1] @> ARRAY[5]` | 0.27, 0.25 | 0.12, 0.12 |

## Regular expressions

PostgreSQL takes the longest of the matches that start first; Rust's library takes the first alternative's. A
backtracking library would give that, and lookahead and back references too. But one row could then take a million
steps, and a cancelled query must stop within 5 s. So one automaton finds where the match starts, and a second,
anchored there, finds its longest end. Both take linear time. Lookahead and back references are refused.

## Differences that we kept

- `date_trunc` and `generate_series` of a `date` give a `timestamp`, as in DuckDB. PostgreSQL's has a zone. Every
  session is in UTC, so it is the same moment, and a client's driver gets the type that the dates compare with.
- `INTERVAL '5' DAYS` is five days. To PostgreSQL it is five seconds, in a column named `days`.
- `char(n)` is not padded. Iceberg has no such type.
- Groups in a pattern that mixes greedy and lazy quantifiers divide the text as in Perl.
