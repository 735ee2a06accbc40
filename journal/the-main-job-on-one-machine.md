# The main job on one machine

Every goal for the main job that one machine can measure, with its latest figure. Every answer was exact.
"Quiet" means a release build on 32 idle cores, from [the benchmarks](../docs/benchmarks.md), [narrow shuffles](narrow-shuffles.md#figures) and [saving only what will not fit](saving-only-what-will-not-fit.md#figures).
The cold and loopback rows are [of the last timing](#beside-084df81f), and the others came before the latest changes. "Busy" is one run of a dev build of 8b4198f5 or soon after, on six cores of a machine whose load was 60 to 150. Trust its bytes, and not its time.

| Figure | 084df81f | Goal | Quiet | Busy | Where the rest goes |
|---|--:|--:|--:|--:|---|
| Cold, a worker killed, over the wire | 1.47 | 1.3 | **1.48, 1.45** | | A calm run takes 1.36. By [calculation](keeping-the-links-full.md#what-the-barrier-allows), planning, the join, later stages and the client add about 2.3 s to a wire of 5.5, and none can overlap the scans |
| … on bucketed tables | | 1.15 | | **1.24, 1.28** | [An earlier busy run](joining-buckets-in-place.md#figures), on 3 million orders. The store sends 6 to 11% more than the columns. The kill costs under 0.05 |
| Loopback, killed over DuckDB | 0.48 | 0.42 | **0.50, 0.47** | | The kill costs up to 0.3 s of 2.7. The rest is CPU |
| … CPU s | 60 | 50 | **56, 57** | | Zstandard has a tenth, and [no other function 3%](narrow-shuffles.md#where-a-workers-cpu-goes) |
| Deep, calm, over the wire | 1.23 | 1.15 | **1.20** | 1.37 | The scans end at 65.8 s, of which the bytes need 63.3. The join takes 4.4 s, and what follows 1.8. The floor is 1.14 |
| … 1000 MiB of disk | 1.46 | 1.25 | 1.22, 1.22 | 1.36 | Nothing is uploaded, in the busy run either |
| … 200 MiB | 1.87 | 1.55 | **1.58, 1.72** | 1.80 | 2.0 to 2.2 GB are read back, which fills the store's link for 25 s. Uploads delay the scans by up to 7 s |
| … two workers killed every 20 s | 1.83 | 1.6 | **1.80, 1.83** | 1.86 | The store sends 7.7 to 8.0 GB, which alone take about 1.6. A fifth to a quarter of the scans run again |
| 300 workers, CPU over that of 30 | 1.9 | 1.3 | 1.27, 1.25, 1.30 | | |
| … their first run | 3.8 | 1.8 | **2.06, 1.92, 2.04** | | About 62,000 connections, at 1.1 ms each |
| 600 workers, and their first run | 3.7, 10.6 | 1.8, 3 | **Not run** | | They need an idle machine and up to 60 GB. Even 300 workers on 3 million orders took 10 GB |

On 3 million orders, a release build on the six busy cores took 5.4 CPU s with 30 workers, 10.5 with 300, and 20.3 in their first run. Idle workers account for 2.5 of the 10.5.

## Beside 084df81f

**The job, the short queries beside it and a small commit are neither faster nor slower than at 084df81f,** as far as these runs can tell.
The machine itself moved by a tenth between rounds. In this timing 084df81f took 55 to 61 CPU s on loopback, so the earlier 49 and 51 show no gain that lasts.

Release builds ran in turns on one quiet machine of 32 cores, on 30 million orders of a fresh seed, with 8 workers of 4 cores and 2 GiB. A client outside the product compared every answer with DuckDB's, and all were exact.
The new build is 1804761b with the change of 4c8c95b7. **It got only two rounds:** the machine's hour ended during the third, whose output was lost. The builds share each round's seeds, and semicolons part the rounds.

| | 084df81f | New |
|---|---|---|
| Loopback, no faults, s | 5.02, 2.34, 2.37, 2.57; 3.80, 2.48, 2.53; 4.25, 2.76, 2.80 | 3.71, 2.25, 2.48, 2.51; 3.92, 2.56, 2.49 |
| … a worker killed, s | 2.76, 2.65, 2.82; 2.67, 2.57, 2.97; 2.85, 2.90, 2.79 | 2.50, 2.75, 2.93; 2.64, 2.82, 2.67 |
| … the cluster's first query, s | 4.23; 3.61; 4.10 | 3.81; 3.43 |
| … median CPU s | 55.2; 56.3; 60.6 | 56.2; 56.5 |
| … DuckDB's median, s | 5.55; 5.89; 6.16 | 5.50; 5.74 |
| S3, empty caches, no faults, s | 7.52, 7.59, 7.42; 7.42, 7.41, 7.56; 7.72, 7.59, 7.50 | 7.49, 7.60, 7.46; 7.56, 7.39, 7.63 |
| … a worker killed, s | 7.83, 8.13, 7.62; 8.05, 7.95, 8.15; 8.42, 8.63, 8.15 | 8.18, 8.33, 7.96; 7.92, 8.33, 8.03 |
| … median CPU s | 75.1; 73.4; 81.4 | 77.1; 75.5 |
| 2,820 short queries in 60 s, on S3, beside the job as it loses workers: median, ms | 41; 43; 42 | 46; 41 |
| … 99th percentile, ms | 365; 360; 346 | 357; 347 |
| … the job, over its time alone | 0.88; 0.83; 0.89 | 0.94; 0.85 |
| 200 one-row `INSERT`s on our own store: median, ms | 20.5; 27.9; 30.1 | 25.0; 23.3 |
| … the worst, ms | 72; 100; 58 | 66; 87 |
| `writes.py --only writers_on_s3`: one writer's median, s | 0.47; 0.41; 0.42 | 0.40; 0.42 |
| … 16 writers' median, s | 0.47; 0.48; 0.51 | 0.49; 0.46 |
| … their worst, s | 0.99; 0.86; 0.88 | 0.80; 0.80 |

On loopback, each round's first calm run is the cluster's second query, and is about as slow as its first in both builds. The medians hide it. In each build's first round, that run's slowness made one kill come too late, and the pair was run again.
Round by round, the cold job took 3% more CPU than at 084df81f, and its time beside short queries, over its time alone, was 3 to 7% higher. Two rounds cannot settle either.
No time was left for 600 workers on one machine, TPC, the suites of [queries that we did not choose](queries-we-did-not-choose.md), or [lookups in other programs' files](measured-bounds.md).
[Timing the third exchange](timing-the-third-exchange.md) has the manual's earlier runs.

## Three changes that would not pay

| Change | The most that it could gain | How that was measured |
|---|---|---|
| Filter a hot key's other side once, and broadcast it | No time, and under 30 of the join's 600 CPU s | In four runs on 600 workers, the about 220 parts of hot partitions used 29 or 30 CPU s in all. The last ended 0.6 to 0.8 s before the join did. Forwarders have taken the rest of this gain |
| Read shards in the order that suits the disk, and fetch the next ahead | At 200 MiB, 0.02 of the wire on a quiet machine and 0.07 on the busy one. Nothing when calm or at 1000 MiB | The busy run read back 1.98 GB, which need 24.2 of the join's 28.6 s on the store's link. With kills, that link is full for 94 of the first 109 s |
| Partition in two levels | At full size 0.15 s, for 2.1 s of sending the shuffle again. At 10 TB under 100 s, for 230 | The `shuffle` example wrote and read 24 million events in 3.8 CPU s with 256 partitions, 4.7 with 2,400 and 12.2 with 33,504 (a busy dev build). That is at most 40 µs a block, since each reader had only six. The rest is calculated. It leaves out 105 CPU s for so many readers' requests to the store, which a home does not make. A second level within each home was not tried |
