# In overflow, keeping what will be read

**Decision.** Saved copies may fill the disk, and are evicted by partition, in the order of their use. Saving stops when its reason has passed, and age alone is no reason.

## The problem

[The deep run](keeping-the-links-full.md) shuffles 400 MB to each of eight homes, and each keeps as much again as a producer. With `--spill-limit 1000MiB` that would fit, yet 0.75 GB was read back.
With 200 MiB, 2.9 of 3.2 GB were, and the store's link was full for the 37 s of the join. Copies could use only half of the limit, and whole runs were evicted, so what stayed was a little of every task's input and much that nobody read.

## How it was measured

Dev builds, 30 million orders, eight workers on **five cores** of a machine whose load was 50 to 900. Each figure is one run, with the links sampled every two seconds, and every answer was exact.
The join needs 65 CPU seconds, so the calm run took 1.41 times the wire before and 1.52 after, with the same bytes, where six quiet cores had given 1.23. **Trust the bytes and requests, and not the times.** No quiet machine was free.
"Read back" is what left the store beyond the calm run's 5.11 GB. Each row adds to the one before.

| | 1000 MiB: read back, GB | Saved, GB | GETs | Over the wire | 200 MiB: read back, GB | GETs | Over the wire |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 0.75 | 3.02 | 11,334 | 1.56 | 2.94 | 10,814 | 1.84 |
| The whole disk, evicted by partition | 0.08 | 3.10 | 3,811 | 1.55 | 2.08 | 8,162 | 1.70 |
| Homes hear what has been read, and saves for room are called off | 0.07 | 2.83 | 3,868 | 1.62 | 2.18 | 8,434 | 1.80 |
| The point at which saving begins follows the stage's phase | 0.08 | 2.48 | 4,194 | 1.48 | 2.15 | 8,379 | 1.69 |
| The goal, beside a calm run of 1.15 | | | | 1.25 | | | 1.55 |

The 0.08 GB are probably the uploads' acknowledgements. With 400 MiB, 0.60 GB are read back in place of 2.43, and GETs fall from 9,032 to 4,630. Both of those runs took 1.8: the new one shared its cores with other work, and its scans ended 8 s later.

- **The first change is nearly all of the gain.**
- **Hearing what has been read spared no bytes by itself,** since this join's output is small. It tells a worker that a stage has stopped growing, and that is what ended a save of 0.75 GB in the middle of the join.
- **Calling saves off gains less than we had guessed.** A producer's copy is free only once the slowest home has saved its part, so the shortage lasts, and the other homes run ahead.
- **Saving sooner while wanted partitions are evicted gained nothing here,** where saves already ran all the time. In the model below it spares 18% of the read-back: 451 GB against 552, on 60 workers with disks of 10 GB.

At 200 MiB a home ends the scans with about 135 MB of its shards. We infer that most of the rest is unsaved backups. Uploads also make the scans end 4 s later, at either limit.

## The options

Only the chosen ones were built.

| Question | Answer | Why not otherwise |
|---|---|---|
| A run for each shard? | No. A run's data is ordered by partition, so holes are punched in it | Eight times the runs would outgrow the index's memory |
| May a reader keep evicted bytes alive? | No. It gets an error, and turns to the store | A spill needs the room at once, perhaps for the very task that holds them |
| May unsaved copies pass half of the disk? | No | The run with 1000 MiB would then upload nothing. But a spill would have to wait for the store, and would fail while that is away. [We have since accepted that](saving-only-what-will-not-fit.md) |
| May backups fill the upper half? | No | That half is taken from the table cache |
| Are both sides of a shard evicted together? | No. The stage that holds most gives first | The bytes are the same, the larger side takes fewer requests for them, and the rule also divides the disk among queries |
| Do tasks run in the order of their shards, with evicted ones fetched ahead? | No | Tasks start by size, which mixes resident and evicted ones. The store's link then carried 78 to 81 of its 82 MB/s from the join's start to its end, so there is nothing to fetch ahead with |
| Are finished partitions dropped unsaved? | No | If a reader's output were lost, every producer would run again |

## No save every five minutes

[The rule on risk](saving-by-risk.md) is left to decide. By its formula, it saves a small output after minutes, and a large shuffle only after hours. The price is that losing all workers at once may cost a calm query all of its work.
In the model, on 60 workers with ample disks, the periodic save uploaded 713 of 994 GB in a calm run. With a crash every minute and a quarter reclaimed it gained nothing: 804 s against 807.

## Two workers killed every 20 s

This took 1.98 times the wire before, and misses its goal of 1.6. The store sends 7.9 GB, which alone is 1.6: 1.3 GB are scanned again, and 1.4 GB are read back by new homes.
Each later kill cost 20 finished tasks, or 12 s of the victims' work. One cause was that a checkpoint was priced at an object for each band, and every fault makes more bands. It is now priced by the homes.

| Two sequences of victims | Scan attempts beyond 460 | From the store, GB | GETs | Over the wire |
|---|--:|--:|--:|--:|
| By bands | 104, 119 | 7.94, 8.08 | 13,332, 12,834 | 2.01, 2.04 |
| By homes | 77, 91 | 7.50, 8.07 | 12,101, 16,467 | 1.93, 2.13 |

A quarter less is computed again, and no gain in time shows. In the model of 200 workers the times are equal, and up to 12% more is saved.

## At the size of the target

`long_shuffle` now has an average disk, which follows the same rules. These are 10 TB on 600 workers of two cores, with links of 72 MB/s and a store of 22 GB/s, before the last change. The clock is simulated.
The faults are a crash every minute and a quarter reclaimed after 400 s. The model has no failover.

| Each disk | Seconds | Tasks won | Saved, TB | Read back, TB | Scheduler, CPU s |
|---|--:|--:|--:|--:|--:|
| 110 GB | 712 | 118,800 | 0 | 0 | 26 |
| 25 GB | 712 | 118,800 | 7.7 | 0 | 31 |
| 10 GB | 887 | 118,800 | 9.5 | 4.7 | 33 |
| 110 GB, with faults | 880 | 131,370 | 4.0 | 0.03 | 104 |
| 25 GB, with faults | 777 | 119,402 | 9.7 | 0.4 | 150 |

**Under these faults the small disks win.** We infer that this is because their output is in the store already. A reclaimed worker cannot hand over 20 GB in 30 s, and the rule on risk does not foresee reclaims. That is the next thing to mend.
