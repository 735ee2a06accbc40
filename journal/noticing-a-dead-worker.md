# Noticing a dead worker

**Decision.** Each worker keeps a second connection to the coordinator, its *sentinel*. An idle thread with its own table of file descriptors holds it.
When it closes, the coordinator removes the worker, just as when the first connection closes.

## The problem

With the column cache, killing a worker cost the main job 0.45 s, where it had cost nothing. We first blamed the survivors' cold caches.
But a count of busy cores showed all of them idle for 0.3 s after the kill, and the coordinator's log showed why: it did not know yet.

Linux frees a dead process's memory before it closes its sockets. Unmapping a gigabyte of small pages took 0.22 s on our virtual machine, and a worker
now had 1.6 GB resident instead of 0.7. Meanwhile every push to it hung, and so did the attempts behind them. Only half a second of silence would have ended that.

## Options

| Option | Verdict |
|---|---|
| Huge pages | They are freed in 0.012 s a gigabyte. But touching them first took 1.2 to 3.9 s against 0.73, which every new worker would pay |
| A shorter silence limit | Not built. A busy machine would raise false alarms |
| Let more attempts wait for their pushes | Not built. It does nothing near the end of a stage, where all wait for the dead worker's tasks |
| A helper process that shares the memory, and so frees it later | Not built. Monitors would count the memory twice |
| An idle-priority thread that exits last, after the shared table has closed | Not built. On a busy machine it would free the memory only after minutes |
| **A thread with a private table, which holds one socket** | Chosen. Each thread closes its table as it exits, and only the last one frees the memory |

## What it gains by itself

From `SIGKILL` to the coordinator's log line, with about 1.5 GB resident, on a machine with four or five busy threads for each core: 1,570 ms before in one kill, and at most 19 ms after in four.
On a quiet machine the first figure would be about 350 ms.

If the sentinel's thread happens to exit last, or the kernel is older than 5.9, the worker is noticed as late as before. A machine that vanishes closes nothing, and is still noticed by its silence.
The thread blocks all signals, since their handlers write to pipes that it does not have.
