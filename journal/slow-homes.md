# Slow homes

**Decision.** A worker with an idle core takes a scan task from a warm worker's line if that line, at its own worker's pace, would take longer than three of the stage's tasks and than 100 ms.

## The problem

A worker that restarts on an empty disk is dealt its old share of each table. With the column cache, a cold task of the main job takes about four times the CPU of a warm one.
Even before that cache, the scan after a restart ended with half a second in which only four or five cores were busy.

A task left its home only if it expected to wait 300 ms, and it expected the stage's mean time for each round ahead of it. That mean was the warm workers'.
So the faster they got, the less they helped. Saving CPU on them could not have shortened the job.

## Options

| Option | Verdict |
|---|---|
| Deal a cold worker a smaller share | Not built. The scheduler cannot know how much slower it is, and a worker that is filling its cache counts as warm |
| Take tasks whenever a core is idle | Not built. Each costs a download and a second copy in the caches, even if its home would have run it a moment later |
| **Estimate the home's pace from the ages of its running attempts** | Chosen. It needs no new state, and also covers a home that is slow for another reason |

The scheduler's test has eight workers, 400 tasks of 30 ms, and 110 ms more for a miss. The restarted worker would need 1,400 ms for its share, and an even spread 440. The scan now ends within 700.
A first version took tasks after twice the mean time, and for any free slot. On two warm workers of a busy machine, that cost about 10% more CPU in needless misses.
Stages that read an exchange keep the old rule, since a new worker is hardly slower at those.
