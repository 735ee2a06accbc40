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

### Subqueries, joins and `DISTINCT`

A second survey found more whole scans. These are CPU seconds of all nodes at 3 million orders, one run each on a busy machine.

| | Before | After | DuckDB | How |
|---|--:|--:|--:|---|
| `occurred_at > (SELECT max(occurred_at) ...) - INTERVAL '1 day'` | 1.06 | 0.05 | 0.42 | A scout for the value |
| `ordered_at::date = (SELECT max(ordered_at::date) ...)` | 0.29 | 0.02 | 0.18 | The same. The latest day is that of the latest moment |
| A report's dates in a one-row `WITH` | 0.77 | 0.01 | 0.02 | The optimiser puts the constants in |
| `timestamp '...' - occurred_at < interval '...'` | 0.45 | under 0.01 | 0.72 | Solved for the column |
| The ten latest events with their depots | 4.22 | 0.11 | 2.95 | A trial |
| The ten latest events with their orders | 5.26 | 0.48 | 3.33 | A trial |
| The same by a left join | 4.96 | 0.10 | 3.44 | The limit is repeated below the join |
| The twenty latest of a `UNION ALL` | 1.37 | 0.05 | 0.50 | The same |
| `SELECT DISTINCT scanned_ref ... LIMIT 10` | 4.51 | 0.05 | 0.07 | A trial |

An uncorrelated `EXISTS` was on our list too, but it already stopped at its first row.

**A subquery's value.** The join could have handed the value to its scan as a bound, as it does with keys. That was not built: every
file would still get a task and have its footer read, 700,000 of them at full size. Instead the subquery runs first, its row
takes its place in the plan, and the files are chosen again. What is derived from it only prunes, and is never evaluated on a row.
The price is that up to four such subqueries run one after another, before anything else starts.
The first version also put two rows into the plan, since a second is an error anyway. But it is not if no row comes to meet it, and
then another reader of the same `WITH` saw two rows of ninety. We found that by reading, and the fuzzer had not.

**A trial.** An inner join may drop any row, so no count of one table's rows is enough. A trial runs the join itself over the
first row group in the order, then over 16, then 256, until it has the rows. All trials for one limit may read a quarter as many
rows as the scan has, counting the other tables each time. So a failed one costs about that much, and none is made if the
order comes from the smaller table.

## What is left

- `ORDER BY ... LIMIT` over a `GROUP BY`, or by a column of a join's smaller side, still does all the work.
- A scan is not pruned by a subquery of several rows, such as a calendar joined on a range.
- `EXPLAIN` sends no scouts, so it shows the plan over all files. `EXPLAIN ANALYZE` shows what ran.
- A row group is never shared among tasks, so a cold query takes as long as one row group does on one core.
