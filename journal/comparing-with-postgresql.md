# Comparing a grammar's statements with PostgreSQL

## The problem

Each hunt by hand found more wrong answers in the binder, though [the fuzzer](fuzzing.md) had long been quiet. It writes sensible queries with
unique names over large tables, to try the operators. The binder goes wrong on the opposite: an alias that is also a column, the same table in two schemas,
a needless bracket, a literal without a type.

## What was built

`crates/sql/tests/sql/grammar.rs` draws small statements from a seed, with few names so that they collide. Each runs through the binder, the optimiser and the
operators in one process, and on a PostgreSQL 15 server. Half run in New York's zone. With no cluster in the way, a million took 436 s on two threads,
and 960 s on a far busier machine. Two fifths of the statements are invalid, which is as intended: they try what a scope must hide.

Numbers must agree to 12 digits, and trailing zeros do not count. An error about a value on one side only is counted apart, since conditions may
be tried in any order.

## What it found

| Verdict | First million | Second million, after the fixes and with `jsonb` |
|---|--:|--:|
| The same rows | 560,419 | 543,546 |
| An error on both sides | 400,088 | 415,157 |
| An error about a value, in PostgreSQL only | 3,098 | 3,248 |
| An error about a value, here only | 471 | 599 |
| Refused with 0A000 | 38 | 2,085 |
| Answered here, and invalid in PostgreSQL | 35,512 | 35,351 |
| Another error, where PostgreSQL answers | 11 | 3 |
| Other rows | 363 | 11 |

Smaller runs before the first had found the order of nulls inside arrays, equal select items as two grouping keys, and `IN` without a common type.
The first million found an alias that hid a table's whole row, and brackets that changed the type of an array. A run between the two found that a
scalar of `jsonb` can be indexed like an array.

We read the shortest 36 of the 363. Most were PostgreSQL 15's own fault. It takes two grouping keys with equal values to be equal in every set, and then drops one from a sort or a
`DISTINCT`. The grammar now rarely repeats a key, so the fall to 11 is not all due to fixes.

All 11 were read:

| Cause | Statements | |
|---|--:|---|
| The optimiser dropped every grouping key when one constant was a key twice, so no rows gave a group | 1 | Mended |
| PostgreSQL's fault, as above | 3 | |
| A `numeric` has another scale here, which shows in its text | 4 | [Documented](../docs/sql.md) |
| The `sum` of a `real` is a double | 2 | Documented |
| `pg_typeof` of a literal with `COLLATE` is `text`, not `unknown` | 1 | Left |

Two of the three errors are about arrays of arrays, and one about a `CASE` whose only result is `NULL`. They are left.

## What it does not show

The statements that only we answer have no judge. The shortest are `sum(NULL)`, `max` of a boolean, and a `bigint` given for an `integer`.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### What is refused

- `SEARCH` and `CYCLE`, mutual recursion, changing data inside a query, and row locks other than a plain clause that ends a statement.
- Reading twice a correlated common table expression that calls `random()`, or whose frame picks among tied rows by `RANGE`, `GROUPS`
  or `EXCLUDE`. In the step of a recursive query, a subquery that is correlated with such rows.
- `ORDER BY` or `LIMIT` on a recursive query itself.
- A recursion that plainly has no end, where no `LIMIT` could give it one: with several readers if it is random, or below a correlated limit
  and a sort, or a condition on a window's result that is not a bound on `row_number()`.
- A frame offset that is not a constant or a parameter.
- `VARIADIC`, `ROWS FROM`, `(value).*`, `TABLESAMPLE .. REPEATABLE`, and a column beside a cast of it to its own type in grouping sets.
- A literal with over 38 digits that is not cast to a float, and arithmetic on one such as `1e40`, unless the other operand is a float.
- Fewer subscripts than an array has dimensions (`element_at` gives an inner array), and a slice among several subscripts.
- A length or a precision inside a cast to a struct or a map, and a struct whose members are named like `"c0:name"`, as those of a row are.
- `INTERVAL '5' DAYS` at the end of a select item without an alias. To PostgreSQL that is five seconds, named `days`.
  Anywhere else it is an error there, and five days here.
- Lookahead, lookbehind and back references in regular expressions.
- Infinite dates and timestamps, other than those in files and Arrow data, which can be shown, compared, cast and moved by days or by an interval. A `numeric` that is NaN or infinite.
- Julian days and days of the year as a date's text, and all but the common abbreviations of time zones. Every full name is known.
- PostgreSQL's other functions, which `crates/sql/src/typing/missing_functions.txt` lists.
- What could not be cancelled in time: a pattern of over 256 KiB, or with many hundreds of groups or large classes; a format's template of over
  128 KiB; `levenshtein` of two texts whose lengths multiply to over 268 million, and `trim` at eight times that.
  Also a call whose constants add up to over 256 MiB.
- In the condition of a `FULL JOIN`: a subquery that reads both sides, and a random value before `BETWEEN` or `IN`.
- Another way of writing a key of grouping sets that also follows from other keys, as `mod(k, 2)` beside `ROLLUP (k % 2, k)`. Beside the keys `k` and
  `k::numeric`, or another cast that PostgreSQL adds by itself, that includes a function of `k`. Brackets, qualified names and `CAST` for `::` make no difference.
- `CASE x WHEN y` and `nullif(x, y)` beside grouping sets that have `x = y` as a key.
- A key that some grouping set lacks, as the fraction of a percentile or as the value of `rank(..) WITHIN GROUP`. A random value in the latter.
- `set_config` anywhere but as a whole item of a `SELECT` without `FROM`. Between computed items, it also needs that to give one row.
- Types that a table cannot hold, such as ranges and bit strings, and their functions.

### Limits of size

A statement past one of these gets SQLSTATE 54001: 4 MiB of text, a name of 255 bytes, 200 levels of brackets, 300 levels of
operators (2,000 for a chain of `AND`, `OR` or `UNION`, and 1,600 once aliases, subscripts and casts are written out), 1,664 columns, keys of one
clause or fields of rows that are compared, 4,096 grouping sets, a type 50 deep or of 20,000 members, and a plan 250 operators high, which is
about that many tables or subqueries in one `SELECT`. So does the text of a row that is nested so deeply that it would be nearly all quotes.
A table may have 1,664 columns too, and a file that is read where it lies 10,000, unless it is CSV.
