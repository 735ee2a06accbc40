# Tasks without pieces, and stages without caps

**Decision.** A task names a stage, partitions and runs of producers. The planner knows a little of each task and of each partition. Partitions are as many as memory calls for,
and are subdivided or exchanged again if they turn out too large.

## The problem

The coordinator kept an index of every segment, and cut a piece of it for every consumer. Stages had at most 4,096 partitions and 50,000 tasks. A query kept the cores and the
spool limit of the cluster that it began on. And the main job's join spilled on small workers, although its partitions were meant to fit.

## The coordinator

These tables are links to one file, as in `benchmarks/scale.py shuffle`. Each figure is one run, the new ones with three running threads for each core.

| Scan | Before: CPU s, MB sent, peak MiB | After |
|---|---|---|
| 3.4 TB, planned for 1,200 cores | 4, 56, 153 | 1.6, 2.6, 110 |
| 30 TB, likewise | 50, 679, 494 | 8.5, 17, 133 |
| Two of 150 TB at once | one fails at 2 GiB | 28, 37, 339 |

An idle coordinator would have used 3.3 of those 8.5 s in the same time. In a profile of the last run, no function of ours took more than 1.5%.

Counting every partition's rows in every report would again grow as producers times consumers. So a stage asks for about a million counts in all, from tasks picked by a hash. A sample
could miss a hot key that few producers have, so every task also names its hot partitions.

Sending a plan and the inline outputs once has a cost that we first overlooked: the worker keeps them outside every grant, for as long as a client keeps its cursor open. So a worker that is not using
a stage is told to forget it, if it takes over 16 kB.

## Why the join spilled

The planner counted a build side's rows, but not the 36 bytes of index for each. It also chose the partitions before it knew that side's size, and never looked again.
With both mended, the main job on 30 million orders and eight workers of 256 MiB (`scale.py deep`) went from 216 join tasks and 2.7 GB spilled to 288 and none, on the same operators and exchange.
Smaller tasks aggregate less, so the next exchange grew from 208 to 261 MB.

## When partitions are too large all the same

These are chosen by counting passes over the rows. The thresholds have not been measured.

| Option | Cost | Used |
|---|---|---|
| The operator spills | Writes and reads every row once more, on a disk that the exchange needs too | For one huge key |
| Several tasks each keep a part, by a second hash | Decodes every row once for each | Up to four parts |
| Another exchange | Moves every row once more, and spreads it over all workers | Beyond that, or if more than half of the cores would be idle |

The last is also how a query uses a cluster that has grown. A stage that is already running cannot change, so a large scan has up to 2,048 tasks even on a small cluster.

Without a cap, an estimate that is too high becomes dangerous: a few joins can guess petabytes. It is believed beyond 4,096 partitions only up to four times the measured input.

The default spool limit exists to stop a join that has lost its condition. Removing it would have let such a join fill every disk, so it grows with what the query reads instead.

## The last tasks

A scan's last wave of tasks is replaced by two waves of half the size, up to three times. Tasks do not get smaller than 128 kB for each worker, since their output would then be mostly requests.
What this gains by itself has not been measured.
