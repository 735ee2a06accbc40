# Keeping the links full

**Decision.** An attempt returns its slot and its grant once only its last push is left. Input that would swamp one home's link is read from its producers.

## The problem

With empty caches the main job took 1.43 times as long as its columns need to cross the store's link. We sampled every link and the workers' CPU through each run.
All runs have eight workers, whose links together have 12/7 of the store's rate.

- **The deep run:** 30 million orders in 60 s of wire, on workers of one core and 256 MiB.
- **The small run:** 3 million orders in 30 s, on workers of four cores and 2 GiB.

| Seconds | Deep, before | Deep, with the slot returned early | Small, before |
|---|--:|--:|--:|
| The columns, with packet headers and footers | 63.3 | 63.3 | 31.4 |
| The store's link is not full during the scans | 10.6 | 2.0 | 3.5 |
| The join | 9.4 | 8.8 | 2.3 |
| Later stages | 1.0 | 1.1 | 0.7 |
| The client reads | 1.6 | 1.5 | 0.7 |
| Total | 85.9 | 76.7 | 38.6 |

In the deep run the workers' incoming links are the busiest. They carry 5.1 GB from the store, 0.7 GB of orders, 2.5 GB of events, 0.3 GB of partial groups, and 0.3 GB of headers and of reads away from home.
That is 64 s of their time. So two sets of links must both stay over 95% full, and each worker had two slots to do that with.
A scan's task waited 1.3 s for its download, worked for 0.3 s, and then waited 0.6 s for its push.

The machine was overloaded throughout, and most figures are single runs. The same build varied by 0.02 of the wire in the small run. Every answer was exact.

## What was kept

| Change | By itself |
|---|---|
| An attempt returns its grant before its last push. The unsent bytes move to a budget of a twelfth of the worker's memory | The deep run's scans end at 65.3 s, not 73.9. Peak memory was 214 MiB, against 220 |
| The parts of a split hot partition fetch its other side from the producers. Twenty of them had shared one home's link | The small run's join takes 0.9 s, not 2.3 |
| A heavy query's task that runs away from its home does the same. The deep run's join had ended with two seconds in which one link was full and the cores were idle | Not measured by itself |
| The largest stage is scheduled first. The smaller scan had begun in the express lane, where its tasks all ended at once | A gap of 1 s on the store's link is gone, but the stage ends less evenly: 37.9 s against 38.5, which is within the noise |
| A heavy query's result of up to 16 MiB rides in its reports, and skips the store | In the faster small run below, the last stage and the client's read take 0.18 s, not 0.28 |

The small run was also made with 6.2 s of wire, five times with each build in turn. The median was 1.29 of the wire, against 1.37, and most of the gain was in the join.
That build had all of these changes, and also the window on the backlog that was later removed. Its one deep run took 82.3 s, with under three cores for much of its join.

Returning the grant takes the place of fetching ahead across tasks. It needs no guess at which worker gets the next task, and it serves joins as well as scans.

## What did not pay

| Idea | Result |
|---|---|
| A worker's share of the store's link follows its backlog, so that all finish together | The small run took 42.1 and 40.0 s with a window of a third of the backlog, 37.6 with a half, and 37.0 without. Removed again; the code is in the commit of that name |
| Chunks of twice the size in the writer, for better compression | 11.8 bytes an event, against 12.5. Workers of 2 GiB get 9.9 |
| Splits below a row group for the last tasks | Not built. Without a page index, each part would download the whole of every column |
| [Probing during the scan](probing-during-the-scan.md) | No gain |

## A shuffle that overflows

With `--spill-limit 200MiB`, nearly all of the deep run's shuffle goes through the store, whose link then needs 1.71 times the wire. The job took 2.08 and 2.13 times, where it had taken 2.34.
It made 19,558 and 15,318 GETs, of which the scans take 2,800. We had guessed that the homes' objects were too small, and that readers fetched each in several parts.
But doubling a reader's buffer made no difference that we could tell from the noise.

A trace of one worker's requests showed another cause. Its own partitions lay in about 20 objects. The shard with the hot key lay in about 100 small ones, since each spare saved its share in every round.
The worker opened them all, with two requests each, and then read them for that shard's tasks. Hedges repeated 8% of all requests.

So in overflow, a hot shard now stays at its home unless it would add half to that home's bytes. Earlier stages are also evicted first: the final aggregate had taken 3 s instead of 0.5,
partly reading from the store. Neither change has been measured.

[Overflow has since been reworked](overflow.md).

## Pushes first, and tasks late

| Change | By itself, one run each |
|---|---|
| At least six pushes are under way. The window had shrunk to one, which got a third of a link that it shared with downloads, saves or gathers | The small run took 36.1 s, not 37.0. In the deep run with half killed, the store sent 65 MB/s during the repair, not 50 |
| While downloads queue for over a second, a cold scan runs two tasks on a worker, and the scan with the smallest tasks goes last. Each worker had taken five tasks, up to 20 s before it could begin them | The small run took 35.5 s, not 36.8 |

The order has a price. The small tasks here have the most output, so a reclaimed third took 41.2 s with them last, and 39.8 s with them earlier.
With 6.2 s of wire and a worker killed, neither change shows: 1.35 to 1.37 times the wire, against 1.33 to 1.36. On 96 workers it was 2.6 to 2.7, against 2.7 to 2.8.

## What the barrier allows

A join starts when its scans have ended, and the client reads when the sort has. So these times add up, however full the links are.

| Seconds | Small run | Deep run | 30 million orders in 5.5 s of wire |
|---|--:|--:|--:|
| Planning, before the first byte | 0.4 | 0.4 | 0.4 |
| The columns, with packet headers and footers | 31.4 | 63.3 | 5.7 |
| The last task's push | 0.6 | 0.4 | 0.1 |
| The join: its CPU time over the cores, or its output over the links | 0.5 | 2.5 | 0.6 |
| Later stages | 0.6 | 0.7 | 0.3 |
| The client reads | 0.2 | 1.0 | 1.0 |
| Over the wire | 1.12 | 1.14 | 1.47 |
| The goal | 1.12 | 1.15 | 1.25, with a kill |

The last column is calculated from the deep run's CPU times. **Its goal lies below its floor, and the other two leave no slack.**
The small run loses another second because a row group cannot be split. On 96 workers it has fewer row groups than workers, and one of them needs 5.6 s of a worker's link, so it says little about a wide cluster.
