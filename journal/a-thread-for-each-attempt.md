# A thread for each attempt

**Decision.** Every attempt runs on a fresh operating-system thread, which ends with it. Only network I/O is
asynchronous.

## The problem

A worker has to do four things to an attempt that is in the middle of a join:

1. stop it within a second;
2. let a 5 ms interactive task pass it, when all cores are busy;
3. know how much CPU and memory it has really used;
4. survive its panic.

And whatever its attempts do, it must keep sending heartbeats, or it loses its lease.

## The options

These were weighed on paper. Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Async tasks on one runtime, as DataFusion runs them | Nothing preempts a task that does not yield, so a short query waits behind every long loop. Tasks move between threads, so neither the kernel nor the allocator can say what one has used |
| A pool of threads | An unprivileged process can lower a thread's priority but never raise it again, so a thread that has run background work is spoiled for interactive work. It would take two pools, and an attempt could not change class once started |
| A process for each attempt | It could be killed outright, which a thread cannot. But each would need its own connections to the stores and its own cache, and would start with no resident pages. [the-memory-ceiling.md](the-memory-ceiling.md) shows what page faults cost |
| A fresh thread | Chosen |

With a fresh thread the kernel does the scheduling. An attempt of a query that has already had much CPU starts at nice
10, and the watchdog lowers any other once it has used 300 ms. Its CPU time is the thread's clock. Its memory is the
arena that the thread is bound to.

## What it costs

Starting and joining an empty thread took 43 µs of CPU with the default 2 MiB stack, and 60 µs with the 32 MiB that deep
plans get (20,000 of each, on a busy machine). A short query has a handful of attempts and takes milliseconds.

A thread cannot be killed. Operators check for a stop between batches, but one call of a library function can run for
minutes: a long regular expression over a few megabytes does. For that case the worker restarts itself in place, after the
attempt has used 1.5 s of CPU past its stop. CPU time is the test, and not the clock, because a niced thread on a busy
machine can wait seconds for a core while doing nothing wrong.

## What surprised us

Niceness counts against every process in the same scheduling group, not only against our own threads. On a development
machine with a load average of 100, the main job at 30 million orders took between 12 and 39 s for the same 130 or so CPU
seconds. A worker should have its machine, or a cgroup, to itself. One that does not [now stops yielding](busy-neighbours.md).
