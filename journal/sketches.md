# Sketches whose answers do not depend on the plan

`approx_count_distinct` and the approximate percentiles were computed exactly, because an answer must not change with a retry or with the size of the cluster.
So they shuffled every distinct value. A sketch keeps that promise only if its state is a function of the values alone.

| Sketch | Depends on order | Verdict |
|---|---|---|
| HyperLogLog with a martingale estimator, as in DataSketches | Yes | No |
| **HyperLogLog's registers, with Ertl's estimator** | No | 16 KiB, and a standard error of 0.8% |
| t-digest, KLL | Yes | No |
| DDSketch | No | Its error is relative to the value, so all of a day's Unix times share one bucket |
| **Buckets of leading bits, as narrow as 2,048 of them allow** | No | Chosen |

The last is UDDSketch's uniform collapse, on a double's bits instead of its logarithm. The number of ignored bits ends as the least that suffices for all the values,
whatever their order. Each bucket keeps its least and greatest value, so the ends, and a value that has a bucket to itself, are exact.
On six shapes of 100,000 values, answers were within 0.1% of the right rank. That is no bound: a tight cluster among over a thousand widely scattered values gets few buckets.

**A wrong guess:** hashes were first kept exactly up to 1,500. With 1,000 groups of 1,000 values that took 3.9 times DuckDB's CPU, where the exact count had taken 2.0 times,
and with 200,000 groups of five it took 212 ns a row against 27. Each group had a hash table that grew several times. Now the first 8 hashes are inline, and the limit is 200; that has not been timed.
On one core the exact count is hard to beat; a sketch saves the shuffle and the memory of large groups.

Windows still compute exactly, since they would finish a sketch for every row.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

- `approx_count_distinct` (or `approx_distinct`) is exact up to 200 values, and then has a standard error of 0.8%. `approx_median` and
  `approx_quantile(x, 0.9)` (or `approx_percentile`) are exact up to 2,048 distinct values, and then interpolate within one of over 1,000 ranges of them.
  Neither depends on the order of the rows or on how they were divided. Both are exact in a window, as is a percentile whose fraction is not one constant.
