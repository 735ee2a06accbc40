# The parser: our own grammar, the library's tree

## The problem

Queries were parsed by `sqlparser`'s PostgreSQL dialect, after 397 lines had rewritten the tokens around what it reads wrongly or
not at all. Five constructs reached the binder as names that began with a zero byte. Each hunt for wrong answers added a rule,
and the last found errors that no rewriting of tokens reaches, because they are in the tokenizer or the table of precedences:

| Statement | PostgreSQL | The library |
|---|---|---|
| `id>-1`, `>=/*c*/` | A comparison | The operators `>-` and `>=/*` |
| `~1 + 1`, `@ 3 - 5` | -3 and 2 | -1 and -2 |
| A column called `trim` or `interval` | A column | A syntax error |
| `1 = ALL (VALUES (1), (2))` | A subquery | A call |

## The options

The first three were judged by reading their source and grammar. Only the last was built.

| Option | For | Against |
|---|---|---|
| A dialect of `sqlparser` | Little code | Its hooks replace a statement, a prefix or an infix. There is none for the tokenizer's operators, a query, `FROM`, `GROUP BY` or a named window, which is where most of the rewriting was |
| A patched `sqlparser` | Could add fields to the tree | A fork of a parser of some 20,000 lines to carry, serving a dozen dialects, whose reserved words and brackets are decided by trial and backtracking |
| PostgreSQL's own, through `libpg_query` | Exact | Cannot read `QUALIFY`, `ASOF`, `* EXCLUDE` or `FOR VERSION AS OF`, so the rewriting would return. A second tree for the binder, and C in the process that faces clients |
| Our own lexer and recursive descent, building the library's tree | PostgreSQL's lexical rules, precedences and reserved words, stated once. The binder, the visitors and the printing of trees stay | About 2,000 lines of our own |

## The choice

The last. `crates/sql/src/syntax` parses every statement that can hold a query. The library still parses `SET`, `DROP`, `ALTER` and
their like from our tokens, and the names of types.

- It never backtracks. The one hard choice, whether a bracket holds a query or a value that begins with one, is made by looking at the
  token after the matching bracket, which one pass finds beforehand.
- As in PostgreSQL, `EXTRACT`, `SUBSTRING`, `TRIM` and `AT TIME ZONE` become plain calls, so the binder lost its cases for them, and
  its refusals of other dialects' clauses.
- A name of over 255 bytes is refused. PostgreSQL cuts at 63, but files written by other programs have longer names for their columns.

## What is left

The library's tree has no field for `SYMMETRIC`, `GROUP BY DISTINCT`, a frame's `EXCLUDE` or an inner `ASOF JOIN`. They are kept as
keyword nodes behind a typed enum (`syntax/modifiers.rs`), which no text can forge. A tree of our own would be cleaner and several
times smaller, but the catalog's views and every statement that changes a table are written against the library's.
