# The main job on one machine

Every goal for the main job that one machine can measure, with its latest figure. Every answer was exact.
"Quiet" means a release build on 32 idle cores, from [the benchmarks](../docs/benchmarks.md), [narrow shuffles](narrow-shuffles.md#figures) and [saving only what will not fit](saving-only-what-will-not-fit.md#figures).
Those runs came before the latest changes. "Busy" is one run of a dev build of 8b4198f5 or soon after, on six cores of a machine whose load was 60 to 150. Trust its bytes, and not its time.

| Figure | 084df81f | Goal | Quiet | Busy | Where the rest goes |
|---|--:|--:|--:|--:|---|
| Cold, a worker killed, over the wire | 1.47 | 1.3 | **1.45** | | A calm run takes 1.38. By [calculation](keeping-the-links-full.md#what-the-barrier-allows), planning, the join, later stages and the client add about 2.3 s to a wire of 5.5, and none can overlap the scans |
| … on bucketed tables | | 1.15 | | **1.24, 1.28** | [An earlier busy run](joining-buckets-in-place.md#figures), on 3 million orders. The store sends 6 to 11% more than the columns. The kill costs under 0.05 |
| Loopback, killed over DuckDB | 0.48 | 0.42 | **0.51,** 0.42, **0.45** | | The kill costs up to 0.3 s of 2.6. The rest is CPU |
| … CPU s | 60 | 50 | **51, 58,** 49 | | Zstandard has a tenth, and [no other function 3%](narrow-shuffles.md#where-a-workers-cpu-goes) |
| Deep, calm, over the wire | 1.23 | 1.15 | **1.20** | 1.37 | The scans end at 65.8 s, of which the bytes need 63.3. The join takes 4.4 s, and what follows 1.8. The floor is 1.14 |
| … 1000 MiB of disk | 1.46 | 1.25 | 1.22, 1.22 | 1.36 | Nothing is uploaded, in the busy run either |
| … 200 MiB | 1.87 | 1.55 | **1.58, 1.72** | 1.80 | 2.0 to 2.2 GB are read back, which fills the store's link for 25 s. Uploads delay the scans by up to 7 s |
| … two workers killed every 20 s | 1.83 | 1.6 | **1.80, 1.83** | 1.86 | The store sends 7.7 to 8.0 GB, which alone take about 1.6. A fifth to a quarter of the scans run again |
| 300 workers, CPU over that of 30 | 1.9 | 1.3 | 1.27, 1.25, 1.30 | | |
| … their first run | 3.8 | 1.8 | **2.06, 1.92, 2.04** | | About 62,000 connections, at 1.1 ms each |
| 600 workers, and their first run | 3.7, 10.6 | 1.8, 3 | **Not run** | | They need an idle machine and up to 60 GB. Even 300 workers on 3 million orders took 10 GB |

On 3 million orders, a release build on the six busy cores took 5.4 CPU s with 30 workers, 10.5 with 300, and 20.3 in their first run. Idle workers account for 2.5 of the 10.5.

## Three changes that would not pay

| Change | The most that it could gain | How that was measured |
|---|---|---|
| Filter a hot key's other side once, and broadcast it | No time, and under 30 of the join's 600 CPU s | In four runs on 600 workers, the about 220 parts of hot partitions used 29 or 30 CPU s in all. The last ended 0.6 to 0.8 s before the join did. Forwarders have taken the rest of this gain |
| Read shards in the order that suits the disk, and fetch the next ahead | At 200 MiB, 0.02 of the wire on a quiet machine and 0.07 on the busy one. Nothing when calm or at 1000 MiB | The busy run read back 1.98 GB, which need 24.2 of the join's 28.6 s on the store's link. With kills, that link is full for 94 of the first 109 s |
| Partition in two levels | At full size 0.15 s, for 2.1 s of sending the shuffle again. At 10 TB under 100 s, for 230 | The `shuffle` example wrote and read 24 million events in 3.8 CPU s with 256 partitions, 4.7 with 2,400 and 12.2 with 33,504 (a busy dev build). That is at most 40 µs a block, since each reader had only six. The rest is calculated. It leaves out 105 CPU s for so many readers' requests to the store, which a home does not make. A second level within each home was not tried |
