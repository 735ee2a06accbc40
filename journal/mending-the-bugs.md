# Mending the bugs

An outside review of commit 5eb2023 found about 250 bugs, each with a failing case. Fixing them, and then attacking the fixes, found
more. [The index](bugs/README.md) counts them, and has a page for each. [The README](../README.md#known-issues) says what is still open.

## Why the tests had missed them

- **They asked what the author had thought of.** Nearly all ran in UTC, in one schema, one statement at a time, with plain names and narrow tables.
- **Faults were all or nothing**, and the simulation checked safety more than progress. No node was ever half well.
- **Our own reader was the judge of our files.** What Spark or PyIceberg would make of them was seldom asked.
- **The judge of the promises excused whatever the documents excused**, and the documents had gained an excuse after each failure.
- **Random queries compared values, and not their order.** Reading the code for a wrong assumption found far more than they did.

There are now randomised tests of interleaved transactions, of awkward values through every way in and out, of a faulty proxy before another
party's catalog, of stores that lose their disks, of wide and uneven data, and of partial faults.

The fixes had bugs of their own. The worst was a new pass that dropped a sort which was needed. The old fuzzer found it within 1,500 queries, so run
that after every change to the optimiser.

## What is still open

| | |
|---|---|
| No fix is possible | What earlier versions did not store: a view's time zone, and whether a `numeric` column's scale was declared |
| Tried, and only narrowed | An emptied cluster that is founded anew; a replaced coordinator's logins; cancelling during a handover; the digits and text of plain `numeric`; `char(n)`; `CASCADE`, which broke dbt; leases on a very slow link; a `COPY` that is cut off from the store |
| Not attempted | `LIMIT` above some recursions and series; the order of a recursion at a subquery; starving beside endless queries; resuming a result that is random, or on a smaller worker; very late files of failed writes; percentiles of many fractions; zero bytes in Arrow data; the clock of the Iceberg endpoint |

Each bug's page has the details, also for those that this table leaves out.

## What the fixes cost

The main job, on 8 workers of one quiet machine, with the two commits taking turns. Every answer was exact.

| Seconds, three runs each | 5eb2023 | b67184a, which has most of the fixes |
|---|---|---|
| Our own store, no faults | 5.46, 4.64, 4.98 | 4.77, 4.68, 5.51 |
| Our own store, a worker killed | 4.48, 4.20, 5.02 | 4.66, 4.64, 5.82 |
| S3 through 7 Gbit/s, caches empty, no faults | 9.00, 9.06, 8.80 | 9.02, 9.15, 9.87 |
| Likewise, a worker killed | 9.82, 9.85, 12.15 | 10.10, 9.90, 9.92 |

The medians differ by less than the runs do. The machine's host was busy during the last run of the later commit. Short queries, writes and loads were not timed
on a quiet machine, and they pay more.

- **Time.** Every statement that uses the catalog first reads its root, which is one more round trip to the store. On several stores a one-row insert took
  134 ms where it had taken 55, in debug builds on a busy machine. The spool is synced. A load encodes again any Parquet that is not Iceberg's own.
  Some queries over `unnest` or a series gain a sort, or number their rows in one task.
- **Space.** On several stores, tables take twice as much. An upgrade needs room for the second copies.
- **Availability.** A commit needs the first two stores, and all of them if it adds files. Nothing is served while a store catches up. After an unclean stop,
  or on empty stores, a coordinator waits up to 12 s for a witness. Reads wait while a commit is in doubt. More transactions get 40001.
- **Errors in place of rounding.** A value that a plain `numeric` cannot hold is refused, and so is showing a quotient that would keep under seven digits.
- **Formats.** The catalog's root has format 2. This build opens what 5eb2023 wrote, and **earlier builds cannot open it afterwards**. Messages between nodes
  changed too, and nodes of different builds already refuse each other.

## Limits that stay

Of those in [the promises](../docs/promises.md#what-is-known-not-to-hold):

- **Nothing on our side can lift these.** A machine without power sends nothing, and a client that is cut off looks like one that has gone. A cancel request travels on
  its own connection by PostgreSQL's protocol. A paused node cannot act. A single disk that is put back, with no witness, looks like a cluster that stood still. A file
  without checksums cannot be checked. A secret in a literal looks like any other text.
- **These could be lifted, and have not been tried.** A ceiling in the coordinator's allocator, as workers have; interrupting one pass over one huge value; TLS to the stores by default;
  and hiding how long a query through a view takes.
- **These were narrowed.** A task whose worker is killed from outside costs 33 restarts, where it cost 1,000. Slow readers make a user's other results wait, and seldom fail them.
