# A shuffle that outgrows the workers

**Decision.** Homes save in rounds that overlap. Outputs that producers stored themselves are compacted by partition before they are read.

## The problem

With `--spill-limit 200MiB`, each of [the deep run's](keeping-the-links-full.md) eight workers has room for 100 MB of the 800 MB that it produces and receives.
The job took 2.1 times the wire. The store's link must carry the table and then nearly all of the shuffle, which alone is 1.67 times.

## Keeping up with the scan

Each figure is one run on a shared machine, and each row adds to the one before. Every answer was exact.

| Change | Scans end, s | Job, s | GETs |
|---|--:|--:|--:|
| Before | 79 | 125 | 10,500 to 19,600 |
| Evicted runs that a reader still holds count as free. Heavy readers take objects before producers | 80 | 120 | 12,000 |
| A round does not wait for the slowest home. Six pushes are under way. Eviction and reservation are one step | 75 | 115 | 13,300 |
| A save sends two parts at once, and small saves run side by side. A stage with little new output sits a round out | 67 | 108 | see below |

- **The join threw away what its workers still had.** A running reader holds a little of every run at its home, so evicting one freed nothing, and the first push evicted them all.
  The final aggregate's input went with them. That stage now takes 0.3 s, not 4.
- **The home of the hot key set the pace.** It has half as much again to save, and managed 8 MB/s of the 9.3 that it needed. The other homes waited for it a third of the time.
- **Two pushes could claim the same room.** The loser was told that the worker was full, and went to a spare, which made more small objects.

We had guessed that rounds began too late. Beginning at half of the room, and not at two thirds, gave 118 s against 115.

## No peers, or no room

Such a producer stores its own segments, and every reader made a GET for each. Now the scheduler has workers merge groups of them by partition, and readers wait for that.
A merge reads a batch at a time, with one request to each segment. So the best group has `sqrt(partitions × batch / segment)` segments, and saves half that factor.
That is one pass. A second would be needed for requests to grow only as producers plus consumers, and is not built. Our own stores read many ranges at once, and do not compact.

The shuffle below has 1,118 producers, 512 readers and 96 MB. Workers have a spill limit of 3 MiB.

| GETs | Before | With compaction | And indexes that stay |
|---|--:|--:|--:|
| Eight workers | 159,150 | 156,827 | 57,574 |
| One worker | 149,274 for the first 54 readers, on an earlier build | 23,357 | |

With eight, most requests were not for pieces at all. Making room for one object's index evicted the indexes that were in memory, though they took no room, so every reader downloaded each again.
With a limit of 1 MiB it now takes 27,020 GETs. Homes with so little room write tiny objects, and those are not compacted.

Copies that live only in memory would avoid the second pass through the store. We did not build them: they could not give way to a task without being lost.
