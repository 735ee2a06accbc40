# The short path

**Decision.** A short query has no mode of its own. It takes the path of the nightly job, and every step of that path is
made to cost little when there is little to do. What is left is reading, so the work went into reading less.

## The problem

Trino answers a one-day query on this data in 130 ms, and advises a second cluster for such queries. We want 40 ms on the
cluster that also runs the nightly job, with the same fault tolerance.

## What the path avoids

These were designed in from the start, so there are no figures for a version without them.

| The usual cost | Here |
|---|---|
| Polling for task status | Whoever has news takes the scheduler's lock and carries out its commands at once. No healthy query waits for a tick |
| Connections for each query | One standing connection to each worker, and a pool to each store |
| Writing each exchange to the spool | An output of up to 1 MiB rides in the completion message, and on in the next task. It is as safe as the query, which dies with the coordinator anyway |
| Deleting a query's spool folder | Not asked for, if no attempt can have written to it |
| A task for each core | A task for each 8 MiB to be decoded. A query of one task has one stage |
| Reading metadata | Versions, manifests and footers are cached by their path, which never changes its meaning |

## Where the time went

The six kinds of interactive query at 30 million orders, one at a time, 100 of each with fresh parameters, at `d07dcfb`. The
machine was busy. CPU is in milliseconds a query, user and system together.

| | Median ms | Workers | Coordinator | Store |
|---|---|---|---|---|
| `segment_size` | 3.6 | 2.9 | 1.0 | 0.0 |
| `depot_day` | 11.4 | 19.6 | 2.0 | 1.2 |
| `order_readings` | 19.9 | 28.7 | 2.7 | 2.3 |
| `dearest_orders` | 55.5 | 65.1 | 3.7 | 2.2 |
| `damage_by_service` | 55.9 | 81.0 | 5.5 | 3.1 |
| `quarter_by_region` | 68.3 | 377.5 | 7.5 | 5.0 |

We had expected planning and scheduling to matter, and they do not: a whole stage that does nothing adds 0.6 ms. So there
is no cache of plans. Workers spend nine tenths of the CPU, and about half of theirs was zstd.
[parquet-decoder.md](parquet-decoder.md) says what was done about that, and [fair-sharing.md](fair-sharing.md) what
happens beside the nightly job.

## Queries that were not short, and should have been

The six were written to be prunable. We wrote 33 others as an analyst might, and looked for those that read a whole table
to give a few rows. CPU is the workers', from one run each on a busy machine.

| On 200 million events, or 30 million orders | Before | After | How |
|---|---|---|---|
| `min(occurred_at), max(occurred_at)` | 2.05 s | 28 ms | Each is the first row of an order |
| `WHERE depot_id = 7 ORDER BY occurred_at DESC LIMIT 10` | 15.6 s | 111 ms | A scout |
| A customer's latest 20 orders | 5.2 s | 217 ms | A scout |
| `to_char(occurred_at, 'YYYY-MM-DD') = ...` | 24.7 s | 129 ms | Bounds pass through the function |
| `occurred_at::text LIKE '2026-03-04%'` | 29.9 s | 203 ms | The same |
| `extract(week FROM occurred_at) = 10` | 5.1 s | 40 ms | The same, within one ISO year |
| `occurred_at AT TIME ZONE 'UTC' > ...` | 9.1 s | 32 ms | The same. For other zones the bounds are first widened by two days |
| `occurred_at + INTERVAL '1 month' < ...` | 23.8 s | 484 ms | The same, widened by four days |
| `event_id / 1000 = 5000` | 2.5 s | 7 ms | The same |

### The first rows of an order

If row groups that all end by some value are known to hold N rows, nothing after that value is among the first N. Without a
filter the statistics prove that by themselves, for manifests, then files, then row groups. With a selective filter they
prove nothing. Three ways were weighed, and only the last was built:

| Option | Verdict |
|---|---|
| The sort hands its Nth best row down to the scan | It helps only within a task. Each of 96 tasks would still read its first row group |
| Tasks share their Nth best row through the coordinator | New messages on the heartbeat's connection, and the first wave has started before any is sent |
| A **scout**: a stage that only counts passing rows, best row group first, and ends once it has N | Chosen. It is the stage that `LIMIT` already has, and the plan that follows is an ordinary one over fewer files |

A scout can find nothing, and then its work is lost. So it reads only the filter's columns, of at most a quarter of the
files, and is not sent if even the best news would leave half of the scan. It is not sent for a filter with `random()`,
which would pass other rows the second time.

## What is left

- `WHERE occurred_at > (SELECT max(occurred_at) ...)` still reads the column once, 2 CPU s. Files are chosen before any stage runs.
- The first rows of a join's result are found by doing the whole join: 3 to 5 CPU s for the ten latest orders with their customers.
- `timestamp '...' - occurred_at < interval '...'` is not pruned. We have no bounds for intervals.
- A row group is never shared among tasks, so a cold query takes as long as one row group does on one core.
