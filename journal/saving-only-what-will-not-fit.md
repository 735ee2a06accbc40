# Saving only what will not fit

**Decision.** Unsaved copies may take fifteen sixteenths of a disk, and those of running tasks half. They are saved for room only if the rest of the running stages would not fit. A spill that needs its half waits for those saves.

## The problem

With `--spill-limit 1000MiB`, [the deep run](keeping-the-links-full.md) puts about 870 MB on each worker. That fits, yet 2.5 GB were uploaded and none was read back, since unsaved copies could take only half.
By calculation the run of 20 billion events is in the same case: about 20 GB on disks of 32.

## The options

| Option | Verdict |
|---|---|
| Begin to save at a later mark | Not built. A shuffle far larger than the disks would start late, and producers would wait while the saves caught up |
| Each worker projects for itself | Not built. It does not know how many tasks are left |
| A worker reports its room, and the scheduler compares that with the unfinished tasks times the mean output | Chosen. Saves run while the room is under three quarters of what is to come, so a shuffle that nearly fits is saved in part |

A stage without a winner counts as nothing, and so does one that is not planned yet. Once a worker has evicted a partition that will be read, the limit is a half again, since each unsaved backup then costs a read from the store.
**The price** is that a spill of more than a sixteenth of the disk may wait for the store, and fails after two minutes in which nothing is saved.

## Figures

Release build, a quiet machine of 32 cores, four runs side by side on eight cores each. Every answer was exact. "Before" is [the last page's](keeping-what-will-be-read.md) busy dev build, so compare only its bytes.

| | Saved before, GB | Saved, GB | Read back, GB | Scans end, s | The join, s | Over the wire | Goal |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 0 | 0 | 0 | 65.8 | 4.4 | 1.20 | 1.15 |
| 1000 MiB | 2.48 | 0, 0 | 0 | 66.1, 65.9 | 5.0, 4.7 | 1.22, 1.22 | 1.25 |
| 400 MiB | | 3.2 | 0.84 | 67.0 | 12.9 | 1.36 | |
| 200 MiB | | 3.3, 3.2 | 2.07, 2.19 | 66.6, 73.1 | 26.3, 27.5 | 1.58, 1.72 | 1.55 |
| Two killed every 20 s | | 3.9, 3.9 | 2.67, 2.87, with what was scanned again | 85.2, 85.4 | 19.5, 21.6 | 1.80, 1.83 | 1.6 |

The second of each pair, and the run with 400 MiB, waited 90 CPU seconds for their host. The first waited 6.

**Running tasks in the order of their shards, and fetching evicted ones ahead, is still not built.** At 200 MiB the bytes that are read back need 25.3 of the join's 26.3 s on the store's link, and at 400 MiB 10.2 of 12.9.
So no order could gain more than 0.02 and 0.05 of the wire. With two killed every 20 s, the store's bytes alone take 1.58 to 1.62.

## Only finished tasks borrow

The first version let any copy borrow the spills' half. But only a winner can be saved. A task that wrote 150 MB and then computed for minutes kept another query's sort waiting, until that failed with 53100.

| Option | Verdict |
|---|---|
| Go back to half for all copies | It uploads 2.5 GB of the deep run for nothing |
| Tell every holder who has won | Not built. It is a message for each task and home, and only large logs are streamed |
| A spill that waits has the running tasks store their output | Not built. A home would have to call producers back, and the spill would wait for them too |
| An attempt's last segment says that it is the last | Chosen. It adds a byte to a push, and no message |

The limit on spills and unsaved copies is now half of the disk plus the unsaved output of finished tasks, up to the same fifteen sixteenths. Beyond it a running task writes to the store, as it did before copies could borrow.
A task's earlier attempts count as finished with it, since its save frees them too. An attempt whose rows end exactly with a segment sends no last one, and counts as running until it is saved. That can cost an upload, and never a spill.
**What is left:** an attempt that dies after its last push counts as finished until its task has run again, so a spill may wait for that one task.

## What the simulation found

It had run a worker that is short of room, and reclaims, but never both. Within 126 seeds of both, an output was lost though there was time to copy it.
Cells that a checkpoint was saving got no repair, so the scheduler saw none under way and let their leaving holders go. Such a checkpoint now becomes a repair.

## Upload by risk, checked

In the model of a deep shuffle on eight workers, half were killed at each tenth of the run, with disks of 110, 41 and 10 GB, and output that can or cannot be repeated.
All 54 runs cost less than starting over. The dearest took 1,047 s, where a calm run takes 717 and starting over 1,362. A test keeps six such runs.
Losing all workers of a calm cluster still costs all the work, as the rule intends: by its prices, saving a scan's output pays only if it is needed for about ten hours.

**A reclaim with too little notice is not mended.** With 17 GB at each home and links of 72 MB/s, a quarter of 60 workers that get 30 s of notice cost 1,271 tasks of 11,880, and the run takes 872 s.
Disks of 25 GB, which force early saves, take 776 s. So shuffles that now go unsaved have lost that accidental cover. With 10 GB at each of 32 homes and links of 200 MB/s, 25 s are enough, and a test holds that.
We guessed that leavers save one band after another, and so complete no winner. Having them take all bands side by side changed nothing: 612 tasks were lost either way, on 32 workers.
