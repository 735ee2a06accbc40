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
