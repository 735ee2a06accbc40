# Mending the bugs

An outside review of commit 5eb2023 found about 250 bugs, each with a failing case. Fixing them, and then attacking the fixes, found
more. [The index](bugs/README.md) counts them, and has a page for each. [The list of open bugs](open-bugs.md) says what is still open.

## Why the tests had missed them

- **They asked what the author had thought of.** Nearly all ran in UTC, in one schema, one statement at a time, with plain names and narrow tables.
- **Faults were all or nothing**, and the simulation checked safety more than progress. No node was ever half well.
- **Our own reader was the judge of our files.** What Spark or PyIceberg would make of them was seldom asked.
- **The judge of the promises excused whatever the documents excused**, and the documents had gained an excuse after each failure.
- **Random queries compared values, and not their order.** Reading the code for a wrong assumption found far more than they did.

There are now randomised tests of interleaved transactions, of awkward values through every way in and out, of a faulty proxy before another
party's catalog, of stores that lose their disks, of wide and uneven data, and of partial faults.

The fixes had bugs of their own. The worst was a new pass that dropped a sort which was needed. The old fuzzer found it within 1,500 queries, so run
that after every change to the optimiser. The best way to find more was to take a fixed bug and ask where else its assumption is made: the clock jump that
had erased the audit trail also expired tables' versions. A fix that turns an error into an answer, or that deletes something, needs the hardest look:
resuming a result in another order doubled rows, and cleaning up after a commit in doubt lost a table, until each was attacked. Every new search so far has still found something.

The last search was by testers who saw only the code and the promises, and had to show each find on the real programs. Three of them found 30 bugs in an hour, in a build that had passed
the check of the promises on every seed. Most needed no fault, or only an operator's ordinary mistake. Those who then attacked the fixes found over 40 more, and over a third of these were new with a fix.
Three new testers then found over 30 others in under an hour, and those who attacked these fixes found over twenty, most of them new with a fix. So expect that more remain, most likely in restores, in what other tools read from our catalog, and in the newest fixes.

## What is still open

| | |
|---|---|
| No fix is possible | What earlier versions did not store: a view's time zone, and whether a `numeric` column's scale was declared. What no node in reach can know: that empty or old disks are not the latest, or that a coordinator which is cut off from everyone has been replaced. What other parties' systems cannot give: one moment across catalogs, the date of a deleted object, an export that appears at once, and the outcome of a commit that has left no trace. What Flight SQL's JDBC driver alters before it sends it |
| Tried, and only narrowed | The digits and text of plain `numeric`; the limits of `varchar(n)` and `smallint`; `LIMIT` above a correlated recursion, and rows past one; long tasks beside endless queries; cancelling at the old address after a handover; tables that were dated in the future; very late files; a restore that misses two stores; a coordinator that is cut off with the first store; the digits that a recursion computes; waiting for another party's bucket; late keys of JSON |
| Tried and undone | `CASCADE`, which broke dbt; deleting the files of a commit in doubt, which lost data; refusing `current_time`, which failed a plain `SELECT` of it; refusing finer values in a table made from Parquet, which failed `SET x = x * 1.1`; waiting for half of the workers without a limit, which locked everyone out after a scale-down; refusing a stored product that loses digits, which failed `SET v = v * (1 + rate)`; refusing huge literals, which failed `amount < '1e100'`; PostgreSQL's types for `sum(real)` and `round` of an integer, which lost digits and broke `REFRESH`; keeping a text parameter's spaces beside a `char(n)`, which made some drivers delete the wrong row; making two patterns agree about a new file, which lost a moved one |
| Not attempted | Filling `pg_depend`; tiny quotients in `RANGE` frames and arrays; dating a commit by when it became visible; a failover from a coordinator that no worker reaches; a client's address and time limit across a handover; old views over Spark's timestamps, whose type has changed; a text file's long numbers through `MERGE`; a load of durations and variants |

Each bug's page has the details.

## What the fixes cost

The main job, on 8 workers of one quiet machine, with the two commits taking turns. Every answer was exact.

| Three runs each | 5eb2023 | d763df13, which has nearly all of the fixes |
|---|---|---|
| Our own store, no faults | 4.96, 4.39, 4.61 s | 4.61, 4.45, 5.01 s |
| Our own store, a worker killed | 4.72, 4.45, 5.02 s | 4.64, 4.58, 4.95 s |
| S3 through 7 Gbit/s, caches empty, no faults | 8.91, 8.82, 8.78 s | 8.86, 9.17, 9.23 s |
| Likewise, a worker killed | 9.95, 9.57, 10.03 s | 9.69, 9.63, 9.82 s |

The ranges overlap, as they did at b67184a and c60b7657, though three runs cannot rule out a few percent. Small things pay more. On two workers of that machine:

| The median in each of three runs | 5eb2023 | d763df13 |
|---|---|---|
| A short query on 1,000 rows | 1.27, 1.35, 1.37 ms | 2.87, 3.12, 2.54 ms |
| A one-row `INSERT` | 17.9, 15.7, 18.1 ms | 21.7, 22.3, 21.2 ms |
| Fetching 40 million rows by Flight SQL | 509, 446, 450 ms | 663, 688, 677 ms |
| `COPY` of 10 million rows to the client | 282, 276, 292 ms | 326, 309, 307 ms |

Later fixes were timed twice. At e7231f99 the machine was noisy, and DuckDB's own time varied by 40%. At c335d427 it was quiet but for the first run of 5eb2023. Every answer was exact.
With the latter, the whole of a run on S3 took 12 s longer outside the timed queries, and the cause was not looked for.

| The main job, three runs each | 5eb2023 | e7231f99 | 5eb2023 | c335d427 |
|---|---|---|---|---|
| Our own store, no faults | 7.11, 4.62, 5.93 s | 5.92, 5.96, 5.37 s | 6.50, 4.78, 4.34 s | 4.46, 4.38, 4.77 s |
| Our own store, a worker killed | 5.31, 5.13, 5.56 s | 5.61, 5.75, 5.52 s | 5.21, 4.30, 4.40 s | 4.25, 4.52, 4.88 s |
| S3, caches empty, no faults | 10.70, 9.05, 9.94 s | 9.21, 10.49, 9.79 s | 8.82, 8.99, 8.94 s | 8.85, 8.85, 8.95 s |
| Likewise, a worker killed | 11.48, 9.61, 10.44 s | 11.41, 11.33, 10.16 s | 9.81, 9.20, 9.49 s | 10.02, 9.14, 9.67 s |

| The median in each of three runs | 5eb2023 | c335d427 |
|---|---|---|
| A short query, on one store | 2.14, 1.30, 1.47 ms | 3.32, 2.74, 2.13 ms |
| On two | 2.14, 1.28, 1.43 ms | 2.82, 2.73, 2.14 ms |
| A one-row `INSERT`, on one store | 19.8, 21.3, 22.2 ms | 26.0, 24.7, 22.6 ms |
| On two | 18.9, 24.0, 18.9 ms | 34.6, 33.4, 28.8 ms |

- **Time.** Every statement that uses the catalog first reads its root, which is one more round trip to the store. On several stores a one-row insert took
  134 ms where it had taken 55, in debug builds on a busy machine. The spool is synced. A load encodes again any Parquet that is not Iceberg's own.
  Some queries over `unnest` or a series gain a sort, or number their rows in one task. A `numeric` quotient for each row, with PostgreSQL's digits, takes 10 to
  40 times as long, and small runs of TPC-H and TPC-DS 6 to 8% longer. A restricted user's conditions skip no files through a view that hides rows.
  To resume a result, the coordinator keeps a hash of each row that it has sent. Long tasks give way to their own user's short queries, and on a full cluster then take several times as long.
  Turns for queries that have waited a minute changed the total time of simulated crowds of 40 to 300 s tasks by -7% to +41%, and once by +77%. A start after a restore, a move or an upgrade lists every file.
- **Space.** On several stores, tables take twice as much. An upgrade needs room for the second copies.
- **Availability.** A commit needs the first two stores, and all of them if it adds files. Nothing is served while a store catches up. After its stores restart,
  a coordinator waits up to 12 s for a witness, or 45 s if under half of the workers come, and on empty stores for all 12, unless it is told that they are new.
  Logins stop once the first store has been away for 2 minutes. `/ready` says 503 while any of several stores is away. On one store a commit waits up to 1 s for a worker to witness it. Reads wait while a commit is in doubt. A store whose folder is a copy waits for a worker without a limit. More transactions get 40001,
  or 0A000 if one of their statements has committed by itself. While most workers are away, statements need the second store too. A query over another party's bucket that has gone for good
  fails after 2 minutes, where it took 4 s. After a change of the cluster's secret, only administrators can use locations until all have been replaced or dropped.
- **Errors in place of rounding.** A value that a plain `numeric` cannot hold is refused, and so are nanoseconds in Arrow data, and a quotient below 10⁻¹² in a table, an export or a Flight result.
  So are text after a closing quote in CSV, a key of a JSON object that its sample lacked, and Parquet's durations and variants when they are read in place.
  On workers of 256 MiB, some plans refuse rows of 16 to 33 MB, which used to pass or to restart the worker.
- **Formats.** The catalog's root has format 2. This build opens what 5eb2023 wrote, and **earlier builds cannot open it afterwards**. Tables have new properties, for the limits of their columns and for their past types and schemas. Messages between nodes
  changed too, and nodes of different builds already refuse each other. So did Flight's handles, and the hidden markers and file names of exports.
  Parquet's UUIDs are now a `uuid` and Spark's 96-bit timestamps a `timestamptz`, so materialized views over them must be made again.

## Limits that stay

Of those in [the promises](../docs/promises.md#what-is-known-not-to-hold):

- **Nothing on our side can lift these.** A machine without power sends nothing, and a client that is cut off looks like one that has gone. A cancel request travels on
  its own connection by PostgreSQL's protocol. A paused node cannot act. A single disk that is put back, with no witness, looks like a cluster that stood still. A file
  without checksums cannot be checked. A secret in a literal looks like any other text.
- **A slow client hears of its cancel late.** With 300 Python threads cancelling queries, one large result in some ten thousand took over 10 s to end for its client.
  We had under 0.5 MB queued for it. Such clients held up to 2.4 MB unread in their own kernel (8 MB with 5eb2023), and were as slow when they had shut
  the socket themselves. The receiver chooses that buffer's size, and TCP does not tell the sender how full it is.
- **These could be lifted, and have not been tried.** Interrupting one pass over one huge value, and TLS to the stores by default.
- **These were narrowed.** The coordinator's allocator stops planning and encoding that take too much, though not its I/O. The time of a query through a view
  tells how much the view reads, and no longer what values it hides. A task whose worker is killed from outside costs 33 restarts, where it cost 1,000. Slow readers make a user's other results wait, and seldom fail them.
- **Seen once, and not explained.** A worker ended without a word during a run of the fuzzer, on a machine that other tests shared. Nine replays passed. A fatal signal outside a task was
  silent then, and is logged now. Two metadata files outlasted their dropped table in one run of the check of the promises.
- **Read in the code, and not staged.** A second store that fails between a commit's probe and its copy of the root holds up reads until it is back.
  A damaged table file is not read from its second copy. A spool that takes over 15 s to answer on every store can fail a query.
