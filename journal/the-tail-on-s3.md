# The tail of short queries on S3

**Decision.** A short query's reads are hedged at the median, its worker is sent the footers that planning has read, and a check of the epoch is repeated after 10 ms.
Its downloads are not paced, and the express lane widens while its tasks wait for the store.

## The problem

Beside the main job, on S3 and from empty caches, short queries had a p99 of 0.64 to 0.81 s and a median of 56 ms. The goals were 0.35 s and 45 ms.

We joined each client's wait to `system.tasks`. Nearly all of the 40 slowest queries had missed the cache. They used under 0.2 s of CPU, and waited for the store.
Even without the job the p99 was 0.42 s. The store's first byte takes 30 ms at the median and 200 ms at the p99. A task first asks for a footer, and then waits
for the slowest of a dozen reads. A join does all that twice.

## What was tried

Each cell is one run of 30 s and 1,260 queries on a quiet machine of 32 cores, with 30 million orders, a store of 7 Gbit/s and eight workers of 1.5.
The figures are the p50 and the p99 in milliseconds. A p99 rests on twelve queries, so differences under 100 ms are noise. Answers were not checked in these runs.

| | Seed 1 | Seed 2 |
|---|---|---|
| Before | 51, 621 | 52, 442 |
| Hedges at the median, alone | 53, 529 | |
| Also footers, and the epoch after 10 ms | The host was short of CPU | 47, 404 |
| Also unpaced downloads | 45, 453 | |
| Also a lookup's other columns fetched at once | 45, 429 | 53, 913 |

Footers and the epoch were measured only together. Hedging costs short queries up to 80% more GETs on a miss, and the losers' connections.
The last row fetched a fifth more for lookups, and was dropped.

## The burst

What was left of the tail lay in the burst of 300, where tasks waited up to 0.7 s to start. Beside the job a worker had memory for only four express attempts, and those
stood waiting for the store. Worse, attempts on warm workers waited for the same downloads. A miss then seemed to cost nothing, so tasks spread to cold workers and fetched up to 790 MiB where 425 would do.

| With hedges, footers and the earlier check | Seed 1 | Seed 2 | Seed 3 | The burst's p99 | The job, s |
|---|---|---|---|---|---|
| Unpaced, and a miss costs its whole stall | 41, 344 | 50, 451 | 46, 432 | 441 to 601 | 8.9 to 9.1 |
| Also four bulk slots for five, and express shares of 48 MiB for 71 | 42, 376 | 43, 358 | 40, 319 | 327 to 456 | 8.8 to 9.5 |

The last row had that layout all the time. A job that runs alone needs its fifth slot, so a worker now takes the layout only for 10 s after an express scan has waited for the store.
It halves the shares only beside bulk attempts. On an empty worker that had made short joins spill for nothing.
That switch has not been timed. Nor has the effect of unpaced downloads on [a small job's first stage](receive-windows.md), which may begin as a short query.

## What is left

A join's second scan starts to fetch only when the first has ended. Affinity ignores columns, so a worker counts as warm once the job has read the row group there.
