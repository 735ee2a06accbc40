# Join order

**Decision.** Joins are ordered by dynamic programming over estimated rows, before the query starts. How each join
then runs is decided later, from real sizes: see [planning-one-stage-at-a-time.md](planning-one-stage-at-a-time.md).

## The problem

Analysts list tables in the order that they think of them, and DataFusion keeps that order. To see what it costs, we
built the engine with ordering turned off. These are the CPU seconds of all nodes for TPC-H at scale factor 1, from one
run each on a busy machine. "Stopped" means that the query was cancelled after 10 s of wall time.

| Query | Ordered | Ordered, FROM shuffled | As written | As written, FROM shuffled |
|---|---|---|---|---|
| 2 | 0.10 | 0.07 | 0.38 | 0.46 |
| 3 | 0.46 | 0.23 | 0.46 | stopped at 71 |
| 5 | 0.32 | 0.23 | 0.35 | 1.43 |
| 7 | 0.34 | 0.26 | 0.68 | 22.5 |
| 8 | 0.34 | 0.26 | 2.32 | 64.4 |
| 9 | 0.55 | 0.50 | 6.01 | stopped at 98 |
| 10 | 0.57 | 0.50 | 0.76 | 0.51 |
| 21 | 0.85 | 0.76 | 1.00 | 0.95 |

The shuffled query always ran second, with warmer caches. That is all the difference between the first two columns,
since a test checks that all 121 TPC queries scan their tables in the same order when shuffled.

## Options

1. **The written order.** Measured above. A bad list makes cross products.
2. **Greedy: the cheapest join next.** Not built. It makes only chains, and cannot see that joining two small tables
   first would filter a large one.
3. **Reordering between stages, from real sizes.** Not built. A size is known only after its join has been paid for.
   Real sizes do choose the build side, broadcasts and key filters, which are where a wrong guess costs most.
4. **Dynamic programming over sets of inputs.** Chosen, in `46a4004`. It keeps about 1,000 sets in all, so it is exact for
   the usual handful of tables and stays polynomial for a hundred. `EXPLAIN` of a TPC-DS query, from the client, takes
   2.2 ms at the median. The worst is query 64, at 12 ms.

## What makes it work

- **Outer, semi, anti and mark joins move too.** Each treats its left rows one at a time, so it can go anywhere after the
  inputs that its conditions read. Full joins and scalar subqueries stay where they are.
- **Equal columns form a class,** so any two of its tables can be joined directly.
- **The cost knows about the network.** A join whose smaller side can be broadcast moves only that side.
- **Strings make a row dearer.** Counting only rows, TPC-H's query 10 joined its customers first, and carried five strings through
  two exchanges. Each string now adds half to the cost of holding or moving a row. At scale 10 that took the query from 6.23 CPU s to
  4.57, where DuckDB takes 3.13 (best of several, on a busy machine). It also changed query 15, from 1.87 to 1.90, and 19 queries
  of TPC-DS at scale 1, from 3.15 to 3.17 together.
- **Inputs are sorted by size and name first,** so not even a tie in cost depends on the text.
- **No `ANALYZE`.** Estimates come from what Iceberg keeps anyway: rows, bounds, nulls and stored bytes. An integer's
  range bounds its distinct values. A column stored in a few bits a row can only be codes from a dictionary.

## Where it is weak

Conditions are taken to be independent and values to be evenly spread, so a hot key is unseen until its stage ends.
A join on a range or an `OR` alone is costed as if it compared every pair of rows, though it
[no longer does](joins-without-equal-keys.md).
