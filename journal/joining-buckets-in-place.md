# Joining bucketed tables in place

**Decision.** A join or a grouping runs bucket by bucket if the planner can prove where its key's rows lie, and a model of its tasks says that this is quicker. Another program's buckets are checked before they are relied on.

## The problem

`bucket(N, key)` only pruned files. The main job on such tables still shuffled 3.3 GB beside its scan of 4.9, and a write gave every task a sliver of every bucket.

## What is proved

A flow already knew which columns hold the key that its inputs were hashed by, and whether each input may be split. Buckets are a second hash function under the same rules, and the two never mix.
A scan does not start out bucketed. An operator that wants buckets follows its key down to every leaf that drives its tasks, through filters, projections, unions, broadcast joins and the casts that keep a bucket.

| Case | What happens |
|---|---|
| A hot bucket, or too few buckets | The largest input is split by row groups, if the join's kind allows, and each part reads the other input again |
| A window or a grouping above it (SPARK-58968) | It forbids splitting, or it shuffles |
| A key that an outer join pads with nulls (SPARK-59050) | It is no longer bucketed. A bucket that one side lacks still gets its task |
| Keys of two types (SPARK-59054) | `int` to `bigint` and more digits keep the bucket. After any other cast, that side is moved |
| Null keys | They are in bucket 0, in files and in exchanges |
| 32 buckets beside 8, in two tables or in one | They meet in 8. Each count that occurs is tried, and their greatest common divisor |
| Files of an earlier partitioning, or loaded ones | Only those are moved into the buckets. The scan becomes a union, whose branches are split together |
| The smaller side has no buckets | It alone is moved into those of the larger |
| Delete files | Each split carries its own, as in any scan |
| One bucket of the smaller side outgrows half of a grant | It is shuffled. A spill could fail where an exchange overflows to the store |

## What is believed of other programs

A row in the wrong bucket misses its matches without any error, and the writer's hash function need only differ from ours for one value.

| Option | Verdict |
|---|---|
| Believe the manifest, as pruning by partitions does | No. Pruning then errs only for a filter on that value. A join would err for every query |
| Check each row in the join's own scan | No. Runtime filters, an empty build side and a `LIMIT` all skip rows, so the wrong one may never be seen. And all that it could do is fail the query |
| A stage reads the key column first, and the plan shuffles that table if a row is misplaced | Chosen. The answer is right either way |

The coordinator remembers the splits that have passed, so only new files are checked again. It does not store that. A successor therefore plans one more stage, and adopts nothing of a query that had needed no check.
A table with `trust_statistics` is not checked, and nor are our own manifests, except for dates and times: another program may have changed their type.

## When it is chosen

The planner lays out the tasks that it would make, and gives them to the cores, longest first. The busiest core's work, plus what must be moved, is compared with the even work of a shuffle, a broadcast or a filtered shuffle.
An exchanged byte is priced at 1.5 times a scanned one. That is a guess, and was not measured.

## Figures

`benchmarks/network.py`, on 3 million orders and eight workers of one core, with a dev build on five cores of a machine whose load was 50 to 140. Every answer was exact.
The bucketed files are ours, and their columns are 10 to 13% smaller, so each row has its own wire. The times are medians.

| Store's link | Tables | Wire, s | Calm, s | A worker killed, s | Killed over the wire | Into the workers, calm, GB |
|---|---|--:|--:|--:|--:|--:|
| 300 Mbit/s, two runs | As loaded | 14.5 | 19.4 | 20.7 | 1.43 | 0.80 |
| | 64 buckets | 12.5 | 15.4 | 15.5 | 1.24 | 0.51 |
| 125 Mbit/s, three runs | As loaded | 34.7 | 46.2 | 50.1 | 1.44 | 0.80 |
| | 128 buckets | 31.2 | 38.8 | 40.1 | 1.28 | 0.53 |

**The goal of 1.15 is missed.** The store sends 6 to 11% more than the columns in a calm run. We infer that the footers of these small files explain the difference between the two.
The run on 30 million orders gave no figure: with and without buckets, the script needed more than the 215 s that it was given.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

- A partition key is a column, or `year`, `month`, `day`, `hour`, `bucket(N, …)` or `truncate(N, …)` of one. You rarely
  need any: files and row groups are skipped by their columns' bounds as well. Loaded files are neither cut up by partition nor sorted.
- Large tables that have `bucket(N, key)` are joined and grouped by that key without a shuffle, and `EXPLAIN` says `read N buckets in place`. Choose several buckets for each core,
  and enough that one bucket of the smaller table fits in half of a task's memory. One table's N may be a multiple of the other's. UUID and `char(n)` keys are still shuffled.
  Another program's files are first checked, once in a coordinator's life, by reading their key column.
- `WITH (sorted_by = 'depot, seen DESC')` gives a table a sort order, which every write and compaction keeps within a partition, so that bounds skip more.
  `ALTER TABLE ... SET (partitioning = 'month(seen)', sorted_by = '')` changes either for new files, and an empty string means none. Dropping a column ends the order before it.
