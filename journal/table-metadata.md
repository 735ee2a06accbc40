# Planning on 700,000 files

**Decision.** Keep an outline of each snapshot's manifests beside its manifest list, and decode manifests with a small
Avro walker of our own. We have since come to [write them too](bugs/rewritten-manifest-loses-partition-values.md).

## The problem

A one-day query on a table of 700,000 files must plan in under 2 s cold and 100 ms warm. The first version (`2f21a86`) read
every manifest when a table was first pinned. Iceberg's manifest list has bounds for partition values only, and a table
that was loaded has no partitions, so there was nothing else to go by.

`benchmarks/many_files.py` builds the case: 365 manifests written by PyIceberg, 13 columns with bounds, no partitions. The
times are those of `EXPLAIN` as a client sees it. The machine had 32 cores and a load average between 70 and 120 from other
work, so the coordinator's CPU seconds are the steadier figure.

## The outline

For each manifest it holds the totals and each column's bounds. It is written at every commit of ours, and at the first
read of anyone else's. It is a checksummed cache that can be made again, and other tools never see it.

"First ever" below is what every cold start would cost without it.

## The Avro reader

With the outline, one day was fine, but a scan of the whole table still needs every entry. The `iceberg` crate builds a tree
of values and then hash maps for each file, about 55 µs a file. Ours follows the writer's schema and takes slices of the few
fields that we use.

| | `iceberg` crate (`fc893ba`) | Our walker (`01a8e01`) |
|---|---|---|
| One day, first ever (one run) | 4.4 s, 38 CPU s | 1.6 s, 7.5 CPU s |
| One day, cold: median and worst of 3 | 0.152 s, 0.191 s | 0.053 s, 0.064 s |
| One day, warm: median and worst of 20 | 1 ms, 5 ms | 2 ms, 3 ms |
| Whole table, cold: median and worst of 3 | 6.3 s, 7.6 s; 39 CPU s | 1.8 s, 1.9 s; 8.2 CPU s |
| Whole table, warm: median of 3 | 0.117 s | 0.097 s |
| The coordinator's peak memory | 1001 MiB | 930 MiB |

We had guessed 2 µs a file for the walker, and it is 11. That was not profiled further.

An Avro file that is cut at the end of a block is still a valid one, and would read as a smaller table. So the number of
files in each manifest is checked against the manifest list.

## What is left

- Manifests are never merged. A table built by thousands of tiny inserts has thousands of them, and each commit rewrites a
  list and an outline of them all.
- On a machine with 4 cores, the cold start of a whole-table scan would be a pause of at least 2 s.
