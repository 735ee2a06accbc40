# Probing during the scan

**Decision.** A partitioned join starts when both of its inputs are complete. Probing during the scan was built, gained no time, and was removed.
Its code is in the commit "Probe a join during its scan, in two waves".

## The problem

While the main job scans cold data, a third of the cores are busy. The join then has the links idle for an eighth of the time that the wire needs.

## Two designs

| | Join attempts follow a growing log | Two waves |
|---|---|---|
| Idea | Each join task starts once the build side is complete, and is fed winners as they commit | The first four fifths of the scan are a stage of their own, which is joined and partly aggregated while the last fifth is scanned |
| Memory | Every hash table at once: 2.6 GB for 30 million orders | As with the barrier |
| Slots | One for each partition, for the whole scan | As with the barrier |
| A lost worker | Its partitions are joined again from the start | Its running tasks are |
| Exactness | New rules for sealing the log, and for splitting a hot partition before its size is known | No new rule: every stage reads complete inputs |
| Extra CPU | None | Each hash table is built twice |

The first design works only while the whole build side fits in memory, which is not so in the long jobs that matter most. We built the second.
Its scheduler gave stages that need no store about half of the slots beside a cold scan.

## Measured

Eight workers of one core, S3 behind capped links, empty caches, on a busy machine. Each figure is one run, and every answer was exact.

| Run | Barrier, s | Two waves, s | Join's CPU s |
|---|--:|--:|---|
| 30 million orders, 26 s of wire, workers of 512 MiB | 33.6 | 33.7 | 25, 29 |
| The same, with a worker killed half-way | 34.9 | 35.6 | 23, 27 |
| 6 million orders, 24 s of wire, workers of 256 MiB | 31.4 | 34.0 | 6.6, 7.2 |

In the first run the time from the scan's end to the join's fell from 4.0 s to 2.9. But the scan ended 1.2 s later, counted from its start.

## Why it did not pay

- **Idle cores are not idle slots.** A scan needs all of its slots to keep the store's link full. While it shared them, the link fell from 1.00 to 0.73.
- **The workers' links are 90% full during the scan.** The join's own output has to cross them too, and so gains nothing by starting early.
- **The second join is not a fifth of the first.** It took 8 CPU s of 29, since it reads the whole build side again.
- With warm caches there is no idle time to use, and the extra CPU is a plain loss.

In the last run, join tasks whose home was busy scanning ran elsewhere, and appear to have swamped that home's link.
[Such tasks now read from the producers](keeping-the-links-full.md), and the waves were not measured again with that.
They could pay on workers with memory for more slots, and with links much faster than the store's.
