# Trino's dialect

**The problem.** Many of Trino's statements also parse as PostgreSQL's, and then give another answer: `greatest` with a null, `1.0 / 3`, `DESC` with nulls, `'+01:00'`.

**Decision.** A second set of rules in the lexer, the grammar and the binder. It ends at the bound tree, so the optimiser and the workers know of no dialect.

| Option | Why not |
|---|---|
| Translate the text first | The right translation depends on types, and errors would point into other text |
| PostgreSQL's rules, with exceptions | Whatever nobody thought of gives a wrong answer in silence |
| A second binder | Scopes, joins, grouping and windows are the same, and would drift apart |

## Closed by default

`crates/sql/src/trino/functions.sql` declares each function and operator with Trino's signature, and a body in PostgreSQL's dialect. Casts are listed in `trino/casts.rs`.
What is in neither is refused. A body is bound in place of the call, so most cost nothing, and conditions still skip files. Kernels named `trino.*` exist only where no body would do.
A test fails if a declared function has no recorded case.

## Who remembers the dialect

- Each query in a syntax tree records it, so the `UPDATE` that the session restates in PostgreSQL's dialect keeps the user's expressions in Trino's.
- Views and functions store it beside their text, and jobs among their settings. It is in the keys of parsed texts and plans. Results are reused by the plan, which has no dialect.
- A policy or a default is always PostgreSQL's, and is bound by those rules whoever reads the table.
- Statements are still not bound to typed commands. Only Trino's listings, `PREPARE` and `DESCRIBE` became such. 56 files of `session` read the syntax tree, and 11 rewrite it or parse SQL of their own.
  One bug came of that: a change's target was read by PostgreSQL's rules, and kept the capitals of its columns.

## Zones and precisions

Trino keeps a zone in each value, and a precision in each type. We store instants in microseconds. So the binder carries both beside an expression,
and refuses a function that needs one where it has been lost. A wider value would have needed its own kernels for every sort, join and file.

That refused Athena's commonest idiom, `from_iso8601_timestamp(..)` in a `WITH` query and `date(..)` after it. So a statement that needs a lost zone is bound up to twice more:

1. Each subquery and view hands the zone on beside its timestamp.
2. If an aggregate, a window or a union still drops it, each row's zone is taken for UTC, and checked where it is read from the data. Another zone is refused.

A statement that needs no lost zone is bound once, as before.

## Smaller choices

| Problem | Chosen | Not chosen |
|---|---|---|
| Maps are equal in any order of their entries | The binder sorts the entries of what is grouped, joined or searched by | Sorting in the encoder of keys would change the other dialect's answers |
| A sum of doubles overflows to an infinity | A second aggregate over the same exact sum | Checking each term costs every query, and refuses sums that fit. Scaling the terms loses the smallest |
| Lookaround and back references | A backtracking search over the library's parsed pattern, which can be stopped. It took 9 times as long as DuckDB's nearest plain pattern | `fancy-regex` turns on a feature of `regex-automata`, and so rebuilds Arrow and DataFusion. It is the one to move to. `regress` and `pcre2` were not tried |
| Points, tiles and IP addresses | A struct whose member names the type. Nothing after the binder knows of them, and they cannot be stored | Types of the engine |
| `BEGIN .. END` | One expression, with the later statements copied into each branch. Loops are refused | An interpreter |

## Views that Trino made

Their authors are unknown here, and their text can change without a commit of ours. So they get their reader's rights, and may read only their own catalog.
Iceberg does not record what Trino calls that catalog. The view's default catalog is taken for it, unless another is attached under that name.

## How it was compared

`python -m trino_dialect URL fuzz SEED COUNT`, in `tests/`, asks Trino 476 and Crossdock random expressions in three zones, as constants and over columns.

No recorded case may differ. Fresh seeds still find a few that do:

| 9,000 from seed | Same | Refused | Null in Trino, an error beside it here | Trino disagrees with itself | Differ |
|---|--:|--:|--:|--:|--:|
| 20000, before | 8,807 | 61 | 64 | 37 | 31 |
| 100000 | 8,868 | 54 | 28 | 37 | 13 |
| 200000 | 8,879 | 53 | 21 | 39 | 8 |
| 300000 | 8,889 | 56 | 23 | 29 | 3 |
| 400000, only 6,000 | 5,916 | 32 | 19 | 31 | 2 |

Each run but the last found a few other values, which were then mended, so another may find more. In the differences that remain, one side fails and the other does not: an argument beside a null is computed on only one side,
or Trino crashes, as on `json_array_get('[null]', -1)`. To skip arguments as Trino does would put a `CASE` around nearly every cast and sum.

`cases/everyday.txt` has whole statements, which a model wrote as analysts would. Of its first 251, 158 gave Trino's answer, 72 were refused and 21 differed.
Many were picked as likely to be refused. 24 of all that were tried are not kept. Trino rejects 14 that are answered here, and five depend on a sketch, a tie or a subquery's order.
One takes `-0.0` for less than `0.0`, two could not be compared, and two fail here. Those are a grouping key such as `k % 2` inside a lambda, and two tables with one alias.

Reading a stored function or a view had never been compared, and lost the zones of timestamps in silence.
