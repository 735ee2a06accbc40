# A shuffle that outgrows the workers

**Decision.** Homes save in rounds that overlap. Outputs that producers stored themselves are compacted by partition before they are read.

## The problem

With `--spill-limit 200MiB`, each of [the deep run's](keeping-the-links-full.md) eight workers has room for 100 MB of the 800 MB that it produces and receives.
The job took 2.1 times the wire. The store's link must carry the table and then nearly all of the shuffle, which alone is 1.67 times.

## Keeping up with the scan

Each figure is one run on a shared machine, and each row adds to the one before. Every answer was exact.

| Change | Scans end, s | Job, s | GETs |
|---|--:|--:|--:|
| Before, on two earlier builds. The second was short of CPU | 79, 97 | 125, 156 | 19,600, 10,500 |
| Evicted runs that a reader still holds count as free. Heavy readers take objects before producers | 80 | 120 | 12,000 |
| A round does not wait for the slowest home. Six pushes are under way. Eviction and reservation are one step | 75 | 115 | 13,300 |
| A save sends two parts at once, and small saves run side by side. A stage with little new output sits a round out | 67 | 108 | Not apart from the next section |

- **The join could throw away what its workers still had.** We found this by reading, and a test shows it. A running reader holds a little of every run at its home, so evicting one freed nothing, and the first push evicted them all.
  Workers this small keep only 0.3 GB of 3.2 in any case, so here it spared the store under 0.1 GB.
- **The home of the hot key set the pace.** It has half as much again to save, and managed 8 MB/s of the 9.3 that it needed. The other homes waited for it a third of the time.
- **Two pushes could claim the same room.** The loser was told that the worker was full, and went to a spare, which made more small objects.

We had guessed that rounds began too late. Beginning at half of the room, and not at two thirds, gave 118 s against 115.

## Fewer requests

The scans make 3,100 GETs. A join task makes one for each of its home's 25 objects, and faster rounds mean more objects.

| Change | GETs | Job, s | Kept |
|---|--:|--:|---|
| Small workers' tasks hold half of their grant, not a third, so the join has 188 tasks, not 288 | 16,588 | 108 | Yes |
| And a reader fetches object by object | 9,831 | 118, short of CPU | Yes |
| And a round waits until half is new, scans ask for 8 MiB at a time, and hedges are all but off | 7,861 | 125, short of CPU | No |

We had guessed that fewer tasks alone would do. But each then needed several fetches, and every fetch cut a range for each partition out of many objects.
The last row meets the goal of 8,000, but its scans took 5 s longer than those of the row before, and its other two changes would touch every query.

## On real machines

At five times the full size, an earlier build's join ran for 80 s. Its own output made workers short of room, so they saved 130 GB of its input, much of which had been read. That slowed it by about 7 s.
Evicting finished shards without a save is not built. [Saved ones are now evicted by partition](keeping-what-will-be-read.md).

## No peers, or no room

Such a producer stores its own segments, and every reader made a GET for each. Now the scheduler has workers merge groups of them by partition, and readers wait for that.
A merge reads a batch at a time, with one request to each segment. So the best group has `sqrt(partitions × batch / segment)` segments, and saves half that factor.
That is one pass. A second would be needed for requests to grow only as producers plus consumers, and is not built. Our own stores read many ranges at once, and do not compact.

The shuffle below has 1,118 producers, 512 readers and 96 MB. Workers have a spill limit of 3 MiB.

| GETs | Before | With compaction | And indexes that stay |
|---|--:|--:|--:|
| Eight workers | 159,150 | 156,827 | 57,574 |
| One worker | 149,274 for the first 54 readers, on an earlier build | 23,357 | 22,298 |

With eight, most requests were not for pieces at all. Making room for one object's index evicted the indexes that were in memory, though they took no room, so every reader downloaded each again.
With a limit of 1 MiB it now takes 27,020 GETs. Homes with so little room write tiny objects, and those are not compacted.

Copies that live only in memory would avoid the second pass through the store. We did not build them: they could not give way to a task without being lost.
