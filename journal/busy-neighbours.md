# Heavy tasks among busy neighbours

## The problem

On a crowded machine, the check of the promises failed because its `spill` query took over 240 s. The query has one task that
cannot be split. The check keeps two of its four workers out until every statement in flight has ended, and more arrive meanwhile.

## Where the time went

| Guess | Finding |
|---|---|
| Copies are lost | No. All 418 attempts that failed with "no worker has it" did so while workers were cut off from each other, or within two seconds of that |
| The query costs too much | It takes 2.5 CPU seconds in a release build and 2.9 in the tests' profile, with no hot spot. With the exchange and the operators at optimisation level 1, as in the runs that failed, it takes 8.8 |
| Preemption throws work away | It does, but mostly as a consequence. Tasks of half a CPU second lasted for several, and so counted as long. The check still failed with [the new rule for turns](taking-turns.md) |
| The tasks get no core | Yes. By `schedstat` they ran for 4 to 8% of the time, and were runnable for the rest |

Heavy attempts run at nice 10, [for the sake of the worker's short queries](fair-sharing.md#cores). But they then also yield to the coordinator,
the stores and any other program on the machine.

## The options

| Option | Verdict |
|---|---|
| A session for each worker, so that the kernel gives it a scheduling group | Not tried. The worker would leave its terminal and process group, and within a CPU cgroup it has no effect |
| The scheduler stops asking a worker to yield once its tasks are slow | Not tried. It cannot tell a wait for a core from a wait for the store |
| The worker measures the wait | Chosen |

The watchdog adds up the attempts' time in the run queue over 2 s. If that is at least a second, and three times the CPU time of the whole worker, which has used
under half of its cores, then other programs have them. For the next ten minutes no attempt lowers its priority.

## What it gains

Two runs of the check with each build, each confined to three cores of a machine with a load of over 100, at optimisation level 1:

| | Slowest `spill` query |
|---|---|
| Before | Over 240 s in both runs, which failed |
| After | 45 and 82 s. Both runs passed |

## What it costs

On such a worker, short queries share cores evenly with heavy tasks. They keep their own slots. We did not measure their latency there.

Only a privileged worker can raise the priority of the attempts that had already lowered it. Elsewhere those stay slow until they end. The runs above were privileged.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A larger query's tasks pause for a smaller one's, and run at a lower priority. If other programs take a worker's cores, it says so in its log, and lowers
no priority for ten minutes. With `--stop-to-make-room`, the coordinator stops such tasks instead, which loses their work but frees their memory.
