# Client protocols

**Decision.** Speak PostgreSQL's protocol, because every tool already does, and Arrow Flight SQL for large results. Take
only framing and SCRAM from `pgwire`, and hold the conversation ourselves. Answer catalog queries by running them, never by
recognising them. Accept a setting or a transaction only as far as we will honour it.

## Why two protocols

`benchmarks/clients.py` reads 3 million orders of 13 columns (429 MiB as Arrow) from four workers on the same machine. The
machine was busy, at a load average of 50 to 70 on 32 cores, so these are floors. Medians of three, with the range.

| Protocol | Client | Million rows a second |
|---|---|---|
| PostgreSQL | A bare socket that throws the bytes away | 5.3 (3.9 to 5.7) |
| PostgreSQL | psql's `\copy` to CSV | 4.1 (3.8 to 4.1) |
| PostgreSQL | psycopg, into tuples | 0.43 (0.41 to 0.47) |
| Flight SQL | ADBC, into Arrow | 5.0 (4.2 to 5.6) |
| Flight SQL | ADBC, into pandas | 0.88 (0.85 to 1.09) |

One would expect the text protocol to be the slow part. It is not: the server sends text as fast as it sends Arrow. Flight SQL
is twelve times faster only because its client has nothing to parse. Turning the Arrow table into pandas gives most of that back.

Flight costs the coordinator about 1.1 CPU s for those rows, and the client 0.9. A quarter of the coordinator's share is
`memmove`, a sixth is checking and unpacking string views, and nothing else passes 6%. We left it. To go much faster, a client
would have to read several streams at once, and then no one stream's end would mean that the result is whole.

## How much of `pgwire`

| Option | Verdict |
|---|---|
| Its server loop and handler traits | Not built. We must hear a cancel or a hang-up while blocked on a write to a client that has stopped reading |
| `arrow-pg` for rows | Built on an older Arrow than ours |
| Its message types and SCRAM, with our own loop and row encoder | Chosen |

Batches are encoded side by side, eight ahead, each into one buffer. That is how text keeps up with Arrow.

A cancel's answer cannot overtake the rows before it, and the kernel will queue megabytes of them for a slow reader. So each
socket may hold only 128 KiB unsent. The cancelling connection is closed only once its target has seen the request. Drivers wait
for that close, so a late cancel cannot hit their next statement. Tests send a hundred of each race.

## The catalog

Tools find tables by querying `pg_catalog`, in SQL that uses PostgreSQL's rarest features.

| Option | Verdict |
|---|---|
| Recognise each tool's queries by their text | Not built. It breaks with each release of each tool |
| `datafusion-pg-catalog` | Built on DataFusion 55 |
| A few tables of facts, and PostgreSQL's catalog as SQL views over them | Chosen |

The rare syntax is nearly all in questions about indexes, constraints, policies and publications, and we have none. So any
`SELECT` that inner-joins an always-empty table is cut down to its column names before it is bound.

It has held for clients that it was not written for. SQLAlchemy's reflection and pandas' `to_sql` worked at the first try
through psycopg2 and pg8000. psql's `\d orders` takes 17 ms.

The same trial found three things wrong:

- The catalog called every column nullable, even one that was `NOT NULL`.
- `format_type` was a subquery, so it became a join, which reordered rows. SQL allows that, but psql's `\gdesc` counts on the
  order of a `VALUES` list, and showed columns shuffled. It is now a `CASE`.
- Polars reads with a binary `COPY`, which we refused. Its rows are the protocol's own, under another tag.

asyncpg could not look up array types, since it needs `set_config`, which came later.

## Saying no

Drivers send `BEGIN` and `SET` unasked. Answering "OK" to everything would please them all, and would lie: a `ROLLBACK` would
seem to undo an `INSERT`, and times would seem to be local. Refusing them all would lock the drivers out. So a block is
accepted, a write in it warns that it has committed, and a later `ROLLBACK` fails. A setting is accepted only with a value
that we honour. A time zone or a date style sent at login was at first overruled. [It no longer is](types-that-arrow-lacks.md).

Flight SQL keeps no state between calls. A ticket is the signed statement itself, so there is nothing to expire or to leak.
The price is that it has no `SET`.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Clients that were tried, and the shell

The tests in [`tests/clients/`](../tests/clients) try each client named here against a running cluster.
By hand we have also tried psycopg2, pg8000, asyncpg, Polars, Ibis, DuckDB's `postgres` extension, SQLMesh, pgcli, psqlODBC,
node-postgres and pgx. `pg_dump` does not work.

`crossdock sql` is a smaller shell. Tab completes keywords and the names of tables and columns, and a result that is longer
than the terminal goes through `$PAGER`. The prompt shows whether a transaction is open, or has failed. After a lost
connection it refuses the next statement, and all the rest of a lost transaction. A script stops at its first error or at Ctrl-C, and exits
with 0 only if all of it ran and it left no transaction open.

### Flight SQL

Flight SQL keeps nothing between statements, so it refuses `SET`, `BEGIN` and `DECLARE`. It takes one
statement at a time, with `$1` or `?` for parameters. Those serve one run, so bind them before each, as the drivers do.
If a cursor repeats a statement with `None` or `[]` for its parameters, ADBC itself sends the last ones again, which no server can tell from new ones.
`executemany` and `adbc_ingest` each commit once, or not at all.
In an [attached catalog](../docs/lake.md) it could not, so `executemany` takes only one row there.

Flight SQL's driver (18.3 and 19.0) may only read, because it accepts `setAutoCommit(false)` and `rollback()` and tells the server of neither.
Its writes fail with SQLSTATE 25006. If each statement is to commit by itself, say so:

    jdbc:arrow-flight-sql://HOST:8815?crossdock-autocommit=true

Other Flight clients in Java look the same to the server, and send that as a header. Give a time or a timestamp with `setString`: the driver would
cut and shift a `Timestamp`, so it is made to refuse one. No server can see that it cuts a fraction to a whole number where an integer is expected,
or that it shifts a `timestamp` that it reads unless the JVM is in UTC.
The driver also wants a `BigDecimal` to have the scale of its parameter, and reports a leak if a prepared statement is
still open when its connection is closed.

### Cancels, settings and cursors

| How | Who may |
|---|---|
| The driver's own cancel, such as Ctrl-C or `Statement.cancel()` | The connection's owner |
| Closing or losing the connection, or closing a cursor | |
| `SET statement_timeout = '30s'` | Anyone, for their session |
| `SELECT pg_cancel_backend(pid) FROM pg_stat_activity ...`, or `pg_terminate_backend`. The call must be a whole column of the result | The connection's user, and those who administer |
| `CANCEL QUERY 'q3_17'`, with an id from `system.queries`, or the console's button | The query's owner, and those who administer |

The statement then fails with SQLSTATE 57014. As with PostgreSQL, that error comes after the rows that the client's own kernel has already
taken, which may be megabytes, so a client that reads slowly sees it late. The query has stopped all the same. A client whose machine vanishes without closing its
connection is given up within 30 s if the connection was quiet, and 45 s if rows were on their way. One whose machine
still answers is never given up, however long it does not read.

`SHOW ALL` lists them. A value is accepted only if the server will behave as it says.
A login can give them as it does to PostgreSQL: `PGOPTIONS='-c search_path=north,\ south --statement-timeout=30s'`.
A backslash keeps a space in a value, and a word that is no setting fails the login.

| Setting | |
|---|---|
| `statement_timeout` | Counts from submission until the last row is taken, so time in the queue and an open cursor count too. 0 is no limit |
| `default_transaction_read_only`, `application_name` | As in PostgreSQL |
| `result_cache` | Whether queries [reuse each other's work](../docs/reuse.md). Turn it off to measure one |
| `crossdock.database` | The [catalog](../docs/lake.md#an-attached-catalog-as-a-database) of names that have none. A login sets it to its database |
| `crossdock.task_bytes`, `crossdock.broadcast_bytes` | Override the planner's sizes, for experiments. `auto` leaves them to it |
| `crossdock.first_attempt_bytes` | Caps the memory of each task's first attempt, so that tests can make small queries spill |
| `TimeZone` | A place such as `Europe/Berlin`, or an offset, but no abbreviation such as `PST`. It may be given at login, as JDBC and `PGTZ` do |
| `DateStyle`, `client_encoding` | Fixed: `ISO, MDY` and UTF8. Another date style is refused, at login too, and so is text that is not UTF-8 or that holds a zero byte |
| `search_path` | As in PostgreSQL. A view keeps the schemas that its names had when it was made |

Cursors only move forward. If a transaction has changes, its commit reads its `WITH HOLD` cursors into the user's share of `--client-memory`.
