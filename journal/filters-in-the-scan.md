# Filters in the scan

**Decision.** A scan orders its tests by what they have dropped so far. The keys of a selective, finished side of a join reach any scan below the other
side that is worth more than two tasks, also across other joins' equalities.

## The problem

With [columns cached](the-column-cache.md), the hottest loop of nine star joins of TPC-DS was the runtime filter's, at 17% of all CPU. Tests ran in the order
of the text, and runtime filters last. Other queries moved millions of rows to match a few: TPC-H q04 exchanged 11.4 million keys for 172,713 orders,
because only a scan of over 96 MiB was given another stage's keys.

## In the scan

- Tests are sorted before each batch by their cost for each dropped row. Timing them would be more exact, but a task that runs again should cut the same batches.
  Nothing changes places with a test that may fail, or where a tested column needs a conversion, so the order never decides whether a query fails.
- A bitmap of keys is tested eight keys at a time, with one AVX2 gather. A dictionary is tested once for its row group.
- Both bounds of a range are one test. A cached column is picked again when it is needed, instead of being filtered after each test.

## In the plan

- The filter between stages is still a semi join on a finished stage's keys, or a Bloom filter of them. So it is part of the fragment, and of every key that is made from one.
- It follows equal keys into the larger input of an inner or semi join. A side is held back for it whenever its rows would be moved or hashed first.
  A side that proves selective thus acts as if it had been joined first. The order of joins itself is not changed.
- An inner join's small side is the one with the smaller hash table. By bytes, 4.5 million narrow rows had counted as smaller than 1 million wide ones.
- A small table is read by every task only if that stays cheap over the later waves. Our first rule counted the first wave too, and cost TPC-DS q30 46% more CPU in extra stages.
- A comparison of a computed column with a constant is expected to keep a tenth of the rows, and a rank is spread over its partition. Both had been estimated at one row.
- A side is aggregated before its join at 1.5 rows a group instead of 4, if the grouping has several strings of the other side.

## Measurements

CPU of all nodes with warm caches, three workers on three cores of an overloaded machine, the two builds in turn. Differences under 15% in one query are noise.
The changes were built together, so the table separates them only by which queries each can have touched.

| | Before | After | By |
|---|--:|--:|---|
| TPC-H at scale 3, total | 6.6 s | 5.5 s | |
| The same, geometric mean over DuckDB's CPU on Parquet | 0.37 | 0.30 | |
| TPC-DS at scale 2, total | 25.2 s | 22.4 s | |
| The same, geometric mean over DuckDB's CPU on Parquet | 0.51 | 0.43 | |
| TPC-DS q88, q96 | 452, 66 ms | 303, 46 ms | The scan |
| TPC-H q04, q20, q21, q22 | 345, 371, 774, 211 ms | 131, 123, 537, 110 ms | The plan |
| TPC-DS q16, q64, q94 | 133, 404, 87 ms | 31, 148, 45 ms | The plan |
| TPC-H q09 | 605 ms | 644 ms | The plan: the semi join builds a table of a million keys, where its bitmap would do |

## What did not help, and what was not built

Prefetching each packed piece left TPC-H q06 where it was, at 7 ns a row with the coordinator's share. Its hottest instruction is the load in a sparse pick, and a fifth of its
CPU goes on starting and ending 39 tasks. Huge pages for the cache were not tried.

Tables are not sampled. Equality on a string is still estimated from the column's stored size, and conjunctions of them are up to 80 times too low in TPC-DS.
A filter is not passed back from a large side to a small one. TPC-DS q06 still applies a scalar subquery's filter after three joins, since moving it could raise an error that the query now avoids.
