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
