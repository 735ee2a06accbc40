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

PostgreSQL also lets a pattern's first quantifier decide whether the whole match is the longest or the shortest. So
`id=(.*?)&.*` stops at the `&`. We had written down that only the groups of such a pattern follow Perl. That was wrong,
and the suite could not show it, since its cases are anchored at both ends. Of 2,500 random patterns with both kinds of
quantifier, each tried on six texts, 264 gave another match. Now the first quantifier decides here too, and none did. A
group that mixes the two kinds is refused if the pattern captures. In 24 patterns a repeated group, or one with
alternatives, still takes another share of the same match. To refuse those would be to refuse `(a|b)`.

The library cannot promise the shortest match, so for that we step through the automaton ourselves. CPU seconds for a
million rows, two runs each, on a busy machine:

| Call | Before | After |
|---|---|---|
| `substring(s FROM 'id=(.*?)&')`, lazy only | 0.28, 0.47 | 0.29, 0.38 |
| `substring(s FROM 'id=(.*?)&\w+')`, the shortest | 0.35, 0.36 | 1.52, 1.51 |
| `substring(s FROM '\w+=(.*?)&')`, the longest | 0.50, 0.36 | 1.05, 1.05 |

## Deciding each difference again

After the first fixes 53 queries still gave other rows, and we had called 46 of them documented. But a user who gets
another answer has not read the document. So each class had to be mended, refused, or shown to be the same value.

| Class | Queries | Decision |
|---|--:|---|
| `char(n)` is not padded | 16 | Kept. PostgreSQL ignores the padding when it compares, joins or measures such text. Iceberg has no such type, so other readers would see the spaces as data. To refuse it would refuse TPC-H's own schema |
| `date_trunc` and `generate_series` of a `date` have no zone | 15 | Kept until sessions had [a zone](types-that-arrow-lacks.md). It is the same moment, and DuckDB's type, and a client's driver can compare it with dates. It shows in a cast to text and under `AT TIME ZONE`, and the document says so |
| `INTERVAL '5' DAYS` | 9 | Refused at the end of a select item, the one place where PostgreSQL reads it: as five seconds, named `days`. To copy that would help no one |
| Lazy quantifiers | 4 | Mended or refused, as above |
| `1.000000000123 ^ n`, and a logarithm to such a base | 2 | Mended. Within a thousandth of 1 we subtract the 1 exactly, before the decimal becomes a double |
| `to_char` of a double, a minus before `TZH`, names in `pg_typeof`, `"char"`, one key under two names | 7 | The first three mended, the last two refused |

## Refusing by name

230 queries got some other error where PostgreSQL answers. To a user, "function does not exist" says that the mistake
is theirs. We had guessed at PostgreSQL's names with a few prefixes. Now we list every name in its catalog that we lack.
Calling each signature, operator and cast over our types, 1,534 in all, then showed which forms were still missing.

Fifty-four errors remain for values that our types cannot hold, such as `4.4e131071` and the year 294,276. They are
overflows, not missing features, so they keep SQLSTATE 22003 or 22008. `GROUP BY` a primary key is an error in
PostgreSQL too once the table has no key, as ours have none. The runner now asks it that.

Of what was refused, we built what an analyst writes: a table's row as a value and `count(t.*)`, an alias for `USING`,
`EXCLUDE` with every function, `LIKE ANY` of a subquery or a column, and years BC. A row of nulls is not a missing row,
so a table that is used as a value gets a hidden column that is true until an outer join makes it null.

The queries that only we answered hid a few wrong values. `2x` was 2 with an alias. `1e-1000` was 0. `INTERVAL '123 11' DAY`
was 134 days. A series in one branch of `CASE` multiplied every row. And reading larger years showed that summer time
ended in 2099, where the library's tables do. Later years now borrow the rules of one with the same calendar.

SQLite's files gave no wrong answer in 5.3 million queries. Seventeen of the first 2 million were errors where PostgreSQL answers, such as
`1 / a * NULL` over a zero, because it never computes what a null constant makes pointless. Now we do not either,
which mended all but three.

## The latest run

[The corpus](../tests/corpus) gave these results against PostgreSQL 15.18:

| Queries | SQLite: 603 of 622 files | DataFusion: all but Spark's and TPC-H | PostgreSQL 15: 93 scripts |
|---|--:|--:|--:|
| Passed | 5,274,196 | 4,688 | 4,526 |
| PostgreSQL's answer, and not the file's | 167 | 354 | |
| The same text without `char(n)`'s padding, or the same moment without `+00` | 0 | 9 | 40 |
| An error here and in PostgreSQL, where the file has an answer | 62 | 3,215 | |
| Refused with 0A000 | 0 | 31 | 690 |
| An error for a value beyond our types' ranges | 1 | 3 | 51 |
| Another error, where PostgreSQL answers | 2 | 1 | 0 |
| An answer, where PostgreSQL gives an error, and not the file's | 0 | 125 | 84 |
| Skipped: needs a table, key, function or type that could not be copied | 0 | 2,259 | 1,983 |
| Not PostgreSQL's rows, or not in its order | 0 | 15 | 44 |
| Internal errors | 0 | 0 | 0 |

SQLite's other 19 files, its largest, were not to hand. Its files ran over 80 minutes, on several builds in turn.

Each of those 59 was read. In 47 the query leaves the answer open: ties, a `LIMIT` without an order, or the time. Seven
use table inheritance, or a function of the script's own with a built-in's name, which the copies do not have. Four compare
PostgreSQL's internal type `name` with a literal that it would cut to 63 bytes. One asks for the type of `pg_typeof`, which is `text` here.
DataFusion's one other error is for `split_part` of a null at field 0. SQLite's errors are divisions by zero and overflows in
parts of a query that PostgreSQL finds it need not compute.
