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
- Statements were not first bound to typed commands. Only Trino's listings and `PREPARE` became such.

## Zones and precisions

Trino keeps a zone in each value, and a precision in each type. We store instants in microseconds. So the binder carries both beside an expression,
and refuses a function that needs one where it has been lost. A wider value would have needed its own kernels for every sort, join and file.

## Views that Trino made

Their authors are unknown here, and their text can change without a commit of ours. So they get their reader's rights, and may read only their own catalog.
Iceberg does not record what Trino calls that catalog. The view's default catalog is taken for it, unless another is attached under that name.

## How it was compared

`python -m trino_dialect URL fuzz SEED COUNT`, in `tests/`, asks Trino 476 and Crossdock random expressions in three zones, as constants and over columns.

Of the 2,400 from seed 10000, 2,355 gave Trino's answer or failed as it did, and 16 were refused. 11 failed on an argument beside a null, and for 7 Trino disagreed with itself.
11 differed, and `cases/random.txt` marks those that still do: three on an empty JSON text, two on malformed bins, two on a wrong unit beside a null, one on a local time that does not exist, and one in the last millisecond of a difference.

Queries and aggregates are compared by handwritten cases only. Speed was not measured.
