# What faults cost a long job

## The problem

The job is the reconciliation of 30 million orders on 8 workers of one core and 256 MiB. The store's link carries 82 MB/s, so its columns need
60 s, and each worker's carries 17 MB/s. Killing half of the workers after 54 s should cost 1.7 times that wire in all, and killing two every
20 s should cost 2.2. They cost 2.18 and 2.39.

Every figure here is one run on a shared machine. The same build gave 2.57 and 3.00 when that was busier, so trust bytes more than seconds.

## Where the time went

We sampled every link once a second, and laid the attempts beside that.

| Half killed | Seconds | Store, MB/s | What held it back |
|---|---|---|---|
| Before the fault | 54 | 70 | As in a calm run |
| New homes gather 0.65 GB | 16 | 40 | The survivors' outbound links and the new workers' inbound links were full |
| The scans, with 1.9 GB read again | 42 | 62 | Checkpoints shared the outbound links with pushes |
| The join | 15 | 0 | It needs 10. Its pushes waited behind 0.7 GB of checkpoints that could no longer pay |
| The rest | 4 | | |

After the fault, 6.1 GB had to enter the workers before the join, which takes 44 s. So the links allow about 112 s, or 1.87.
**1.7 needs a quicker calm run, and not only a quicker repair.**

With pairs killed, the scans ended after 95 s. The join then took 36 s, because most cells were no longer at their homes.
The final aggregate took 9 to 28 s, where a calm one takes 1. Its input has extents of a few hundred bytes, and we infer that most became a GET each.

With 3 million orders and three of eight killed (1.71), the store's link stayed full through the fault. It sent 0.75 GB, which alone is 1.41.

## What was tried

| Change | Effect | Kept |
|---|---|---|
| No checkpoints at all, as a bound | Half killed: 131 to 120 s | No: steady kills need them |
| A checkpoint is priced by the measured speed of saves, looks ahead only as far as the latest stage has run, and is called off once it no longer pays | Half killed: 131 to 122 s, the join 15 to 10 s, 3.8 to 3.3 GB saved. The three were not told apart, and that build also had quicker kernels (the join took 23 CPU s, not 32), which may be most of it | Yes |
| A new home fetches saved cells ahead of its readers, and readers prefer an object to producers once an eighth of its winners have lost theirs | Pairs killed: 143 to 180 s, 7.2 to 8.7 GB from the store, 38,000 to 94,000 GETs | No |
| A read of an object spans gaps of up to 16 kB | A hundred extents of 300 bytes take one GET, where they took 96 | Yes |
| Shards whose readers have finished are neither repaired nor recomputed | A script shows it. Not measured by itself | Yes |
| Only queries with a quarter of the largest one's bytes save to make room | A script shows it. Not measured | Yes |

The refill is in the commit "Spare finished shards, price checkpoints by measured speed, and refill homes". We had guessed that the scans leave enough of
the inbound links free for it. It never caught up, and a quarter of what it had fetched died at each kill. It also went on beside the join and fetched what
the readers did, because the planner released a stage only once its readers had finished. That is mended, so a second try might do better.

The simulation found one flaw in sparing finished shards. A reader with outdated holdings made the scheduler save a whole output. That failed on a shard
which had been let go, so the output was computed again. Such a reader now gets fresh holdings twice first.

## A second look

| What the links showed | Change | Effect, one run each |
|---|---|---|
| Survivors could not push while they served gathers, so they stopped downloading | [Six pushes at once](keeping-the-links-full.md) | Half killed: 118 to 107 s. The first run was short of CPU, and the second build also had the next change |
| Readers took what they could from living producers, which filled those links and cut each object into many requests | A heavy reader takes a shard's objects first | Pairs killed: the store's link is full during the join. 15,000 GETs, against 20,000 |
| With faster scans, checkpoints fell 170 winners behind, and one kill cost 67 tasks. A new home saved nothing while it gathered, and small saves ran one by one | Saves and gathers have separate queues. Small saves run side by side, a large one sends two parts at once, and later stages go first | Pairs killed: 139 to 118 s, and 461 scan tasks won, not 600. The victims are random, so some of that may be luck |
| In the model of 2,000 workers, every reader was sent all of up to 11,000 objects of whole rows | It is sent those whose rows no worker has, and asks for the rest if it needs them | 21 to 42 MB, against 800 to 2,580. In those runs the faults came before that stage, and the model counts no later questions |
| Every worker was sent an entry for each home | Runs of successive workers take one entry | A calm cluster's first homes take under 1 MB, not 47. After mass faults, ids have gaps and homes still take about 40 MB |

### All runs, before and after

Each figure is one run, and every answer was exact. The eight cores were shared with other work in most of the deep runs, which costs a tenth or more.
That is worst in the first column: earlier builds had taken 2.39 with pairs killed, and 2.1 with the spill limit. The later build did not optimise its coordinator.

| Over the wire | Before | After | Goal | Where the rest goes |
|---|--:|--:|--:|---|
| Small, calm | 1.28 | 1.17 | 1.12 | The scans end at 33.3 s, against a floor of 32.4 |
| Small, a third reclaimed | 1.41 | 1.36 | 1.3 | The five remaining workers' inbound links are full, and those of the leavers are idle |
| Small, a third killed | 1.78 | 1.60 | 1.5 | The store sends 1.41 times the columns. The join takes 3.5 s, as new homes fetch their cells |
| Deep, calm | 1.35 | 1.29, 1.22 | 1.15 | In the first run the scans ended at 67.5 s, the join took 6.4 s and the client 2.5 s |
| Deep, half killed | 1.97 | 2.26, 1.95 | 1.7 | The scans end at 99 s at best. The join then takes 15 s beside checkpoints that no longer pay |
| Deep, pairs killed | 2.99 | 2.15 | 2.2 | The store's link, which carries 8.9 GB |
| The same, with rows dealt at random | Not run | 73 s | 128 s | |
| Deep, spill limit of 200 MiB | 2.60 | 1.82 | 1.9 | The store's link, which carries 8.0 GB |
| Its GETs | 10,509 | 10,206 | 8,000 | 3,100 for the scans, and one for each task and object |

**Half killed took 1.79 before saves were made faster.** They now upload 3.0 GB, not 2.1, and share the survivors' links and cores with the join.
We did not tell that apart from the busy machine. An order to save cannot be called off once a worker has it, which is the next thing to try.

## Not built

- **Readers that go on while an input is recomputed.** In these runs, rows were lost only before the join.
- **A worker with long notice that goes on working.** A reclaimed third cost 3 s of 43, nearly all of it in the join, after the leavers had gone.
- **A recomputed task that pushes only the lost shards.** By calculation it spares 0.6 GB, or 4 s. A reader would have to take a task's shards from two attempts.
