# Durability by shard, and saving by risk

## The problem

The scheduler followed each output with a list of its replicas, which grows as producers times homes. It uploaded every output at
the age of 8 s, and stopped the query at 10 s until that was done. So a long job sent its whole shuffle to the store though nothing
failed (1.57 times the wire), and with two of eight machines killed every 20 s it had no answer after five times the wire.

## The ledger

A stage's output is a matrix of winners by shards. Neighbouring shards that are held alike form a band, in which each holder has one
Roaring bitmap of winners. After a fault, set algebra says for each band what is lost and what has one copy. One order repairs both:
a worker collects a rectangle, and keeps it or saves it. Homes save a lost producer's cells, since that moves nothing between workers.
A lost home's cells are gathered by the new home, whose readers need them anyway.

Wrong guesses on the way. All but the last two showed in the model below.

| What was wrong | Effect | Change | Effect by itself |
|---|---|---|---|
| A gather began with 512 kB and doubled | Eleven rounds; under pairs of crashes, 912 tasks won for 480 | Begin with an eighth | 606. The model's links became fairer to copies in the same step, so the two are not told apart |
| A substitute for a slow worker was sought among all holders of all winners | One tick took 17 s with half of 2,000 workers lost | Four winners, 64 candidates | 0.8 s |
| Readers were sent each object's exact winners | 4.3 GB in that run | A large set is widened to a range | 2.5 GB |
| A query's time left was its work over its running attempts | It seemed hours while a few lost tasks ran, and 7 TB were saved for nothing | Divide by the cluster's cores | 67 GB |
| Bands are split and never joined | An object for each shard: 482 PUTs when a third was reclaimed | Join neighbours' transfers | 232, on a build that also had a new block format |
| Every lost worker counted towards the risk | After a restart of an idle cluster, the next job saved everything | Count only workers that were in use | A script shows it; not measured |

## When a checkpoint pays

Two or more machines that are lost within 5 s, or before the first one's repair is done, make an incident. The hazard is the highest rate of
incidents over any period that ends now, with 30 s added to the period. A cluster without incidents is taken to lose a quarter of
its machines once a day. A stage is saved when

    hazard × time left × work to make it again  >  bytes / (200 MB/s) + 0.1 s × objects

The work includes that of inputs which are not in the store. For reproducible output the hazard is weighted by the share of the cluster
that incidents take. For other output every incident counts in full, since its readers start over. The two prices are guesses, not
measurements. With 50 MB/s, the model won 828 tasks for 480 under pairs of crashes; with 200 and the rule on unfinished repairs, 704.
[The price of bytes has since been measured](what-faults-cost.md).

## The store, or a third copy on workers

Both were built on the same ledger and the same trigger. Commit 3d99d6f3 has the second, in which repairs and checkpoints are copies on
workers. The job is the reconciliation of 3 million orders on 8 workers of one core and 256 MiB, with links so narrow that its columns need
60 s. Each figure is one run, as a multiple of that. **The machine's load was 180 to 340 on 32 cores, so trust the bytes more than the times.**

| | Store: time | GB into workers | Workers: time | GB into workers |
|---|---|---|---|---|
| No faults (neither copies anything) | 1.30 | 0.83 | 1.34 | 0.83 |
| Half killed once | 1.88 | 1.23 | 2.14 | 1.45 |
| Two killed every 20 s | 2.47 | 1.32 | 4.20 | 2.52 |

The store wins. A third copy uses the workers' inbound links, which scans and pushes already fill, and must be made again after every
kill. A save uses the idle direction of each link, and is made once.

With 30 million orders and two machines killed every 20 s, the job ended exactly in three runs of four, after 3.0 to 4.0 times the wire. A calm run
took 3.0 on that crowded machine. The fourth had no answer after 300 s: its readers made 113,000 small GETs. A run with larger fetches from objects made 50,000.

## At the size of the target

`long_shuffle` plays a shuffle of 10 TB in 120,000 tasks on 2,000 workers against the real scheduler. Links and the clock are modelled.
The scheduler's CPU time is real, with assertions on and on the same crowded machine. The process peaked at 340 MB.

| Run | Seconds | Tasks won | Saved, GB | Orders | GETs | Scheduler, CPU s | Longest step, ms |
|---|---|---|---|---|---|---|---|
| No faults | 75 | 120,000 | 0 | 0 | 0 | 14 | 169 |
| A crash every minute | 80 | 120,000 | 2 | 2,066 | 16 | 14 | 143 |
| A crash every 10 s, and a quarter reclaimed | 98 | 120,122 | 2,357 | 64,297 | 121,666 | 36 | 551 |
| Two crashes every 20 s | 87 | 120,235 | 67 | 7,248 | 16,032 | 19 | 175 |
| The same, with unrepeatable output | 88 | 127,033 | 10,057 | 43,066 | 16,546 | 29 | 116 |
| Half crash after 45 s | 106 | 155,000 | 10,120 | 87,810 | 0 | 43 | 270 |

Two things still grow faster than the cluster. Every worker is sent every log of winners, which is 3.9 GB in all. After faults, a
home's set of winners is ragged, and each reader is sent it: up to 2.9 GB in all. [Workers have since come to relay the log](relaying-the-log.md).

## The simulation

It now knows where each shard of each output is, a reader finds only what it was told of, and workers evict all that they may. New runs
lose machines until every query has ended: after single crashes or reclaims nothing may be lost, and in a calm run nothing may be copied.
It caught five of six defects planted in the new code, within 199 seeds. The sixth trusts a home that dies between a push and its report,
and has a script. A run with 600 workers costs about twice what it did: 48 against 26 CPU seconds.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A task's output has two copies on different machines: one on its producer, and one spread over the homes of its partitions.
It goes to the store only for the reasons below. A task waits for a save only if its worker's disk is full.
Partitions whose readers have all finished get no new copy, and are computed again only if a reader has to run again.

| When | What is copied |
|---|---|
| A home is lost | Its partitions are dealt to the other workers, which gather them from the producers. Workers that join take their share too |
| A producer is lost | Each home saves its part of that producer's output in the store |
| Two or more machines have been lost together | Outputs are saved while the work that a further loss is expected to cost exceeds the work of saving them. Those that might come out differently, as with `random()`, go first. The estimate falls as the cluster stays calm |
| The cluster is calm | The same rule takes it to lose a quarter of its machines once a day. Age alone saves nothing, so losing all workers at once may cost a query all of its work |
| The rest of a shuffle would not fit on a worker | The outputs of the largest queries are saved, and may then be evicted |
| A client reads a result while it is being made | The last stage's inputs are saved before the first row |
