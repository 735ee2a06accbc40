# What tools ask of the catalog

**Decision.** `pg_catalog` stays a set of views over a few tables of facts, which now include keys, defaults, comments, functions
and sessions. No query is recognised by its text.

## The problem

A tool asks about keys, indexes and functions before it shows a table, and gives up at the first error. Those tables used to be
always empty, so whole queries over them could be dropped, however exotic their SQL. Once keys can be declared that is a lie,
and the exotic SQL must run.

## What it took

| Tool | What it needed |
|---|---|
| dbt | Transactions around renames, temporary tables, `MERGE`, `COMMENT ON`, indexes, materialized views, and four-part column names |
| JDBC, psql's `\d`, SQLAlchemy | `pg_constraint`, `pg_index`, `pg_attrdef` and the `pg_get_*def` functions. SQLAlchemy parses `indkey` as text, not as an array |
| asyncpg | The types `oid[]` and `"char"` on the wire. It looks up any type that it lacks with a query that takes one, and would do so for ever |
| SQLMesh | `SELECT ... FOR UPDATE`. It locks nothing here, and makes the commit fail if the table has changed |

## Two compromises

**A query that we cannot plan gets a second try**, without the parts that must come out empty: those about keys if there are none,
and those about functions outside `pg_catalog`. The alternative is a tool that lists no tables at all.

**`pg_cancel_backend` works only as a whole column of a result.** No plan may have an effect, since any part of it may run twice or on
a worker. So the query computes the argument, and the signal is sent as each row leaves.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

`has_table_privilege`, its kin and `pg_has_role` answer only for the session's own user. `table_privileges` lists only what was granted on a table itself.
What they hold is true, and `relpages` is 0 because a table has no pages.
