# Trino's client protocol

**The problem.** Trino's clients got a 404, so every saved connection had to change. Their protocol has no connection: a client posts a statement,
follows each page's `nextUri`, and sends any request again whose answer it has lost. A page without a `nextUri` means success.

**Decision.** Each statement is a task that goes through an ordinary `Session`, so rights, limits, policies and the audit trail are the other protocols'.
The client carries the session's state in headers. Only a transaction's session outlasts its statement.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A `POST` may come twice | A change waits for the request for its second page, which proves that the client has its address. Reads and `SET` start at once | Waiting always, as Trino does, costs a small query a round trip. Never waiting inserts twice |
| A page may be asked for twice | The latest is kept, and one more of 1 MiB is gathered. Both are charged to the user | Keeping all pages needs a spool, and no client goes back further |
| The last page may be lost | It has no rows, and is kept for a minute | With rows, a busy user would hold a megabyte for every statement of that minute |
| Who may fetch a page | Its user. A request with the credentials of the `POST` needs no new login, until someone tries others | A secret address works for whoever reads a proxy's log. A login for each page hashes the password and writes to the audit trail each time |
| When a client has left | After 5 minutes without a request, as in Trino | The other protocols' 30 s rest on TCP's keep-alives. Here a program that works on one page for a minute would lose its result |
| A handover | The drain waits for statements and transactions, and serves their requests. New statements go to the successor, and the old port stays open until 10 s after the last request for one of those | A `nextUri` with the successor's address is out of reach behind a load balancer |
| A setting of Trino's | Time limits and the zone are obeyed. Others are refused | Ignoring them would ignore `insert_existing_partitions_behavior` too |
| Long prepared statements | `PREPARE` is refused beyond 12 kB | Larger headers would let strangers fill memory. Accepting the statement would make every later request of that client fail |
| `system.jdbc` and `system.metadata` | Views over all catalogs. The query's conditions choose which catalogs are listed, and which tables are loaded | Listing all would let one catalog that is away fail dbt in another |

A time in the two hours after clocks go back is sent with its offset. With the place's name, as Trino sends it, a client reads the later of two like times as the earlier.

## What clients needed

The first attempt lacked three things that only real clients showed: JDBC checks a connection with `HEAD /v1/statement`, dbt renames tables to names with dots,
and Superset stops a query by `system.runtime.kill_query` with the protocol's id.

Tests run Python's client 0.341, its SQLAlchemy dialect, JDBC and the command line of 476, and dbt-trino 1.11. Superset 6.1's Trino engine was run once from a script,
for its listings, a preview and a chart's query, but not its web pages. Go's, Node's and ODBC clients, Metabase, DBeaver and Trino's gateway were not tried.
Of 127 everyday statements, 124 give Trino's answer and 3 are refused, over this protocol as over PostgreSQL's.

A client of this protocol takes part in [the check of the promises](../docs/promises.md). It fetches every third page twice, cancels, and walks away.

## Speed

One worker, and the ways in turn on three cores of a busy machine. **The build was the dev profile, whose frontend is not optimised,** so the encoders of both text protocols
are slower than in a release, which was not timed. Medians, with the worst run in brackets.

| Client | One row by its key, 100 runs | A million rows of five columns, 3 runs | The coordinator's CPU for those |
|---|---|---|---|
| PostgreSQL's protocol, not decoded | 8.5 ms (30) | 0.59 s (0.62) | 0.9 s |
| psycopg | 7.7 ms (15) | 1.42 s (1.75) | 1.0 s |
| Flight SQL, by ADBC | 20.5 ms (47) | 0.34 s (0.37) | 0.3 s |
| Trino's protocol with a token, not decoded | 8.7 ms (15) | 1.00 s (1.08) | 1.7 s |
| The same with a password | 11.2 ms (20) | 0.87 s (0.88) | 1.7 s |
| Trino's Python client | 12.4 ms (21) | 10.8 s (11.2) | 2.1 s |

A small query is one request. For the 68 MB of the large one, nine tenths of the Python client's time is its own.

## Limits

- An unread result holds its part of `--client-memory` until it is closed or abandoned, so a user who leaves several delays their own next large one.
- After a handover the last page cannot be fetched again. The error says that a change may have been saved.
- A read whose coordinator dies is an error, and is not resumed.
