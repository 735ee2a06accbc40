# The memory ceiling

**Decision.** Every allocation in a worker passes a gate that knows how much could be resident. Freed pages are kept for
reuse until memory is short. Each attempt has an allocator arena of its own, so the one to stop can be named. If it cannot
be stopped, the worker restarts itself.

Unless they say otherwise, figures are from one 32-core virtual machine that was also compiling, at a load average of 70 to 140. CPU seconds and
page faults mean something there; wall times do not.

## The problem

The promise is about resident memory as the kernel counts it. Operators reserve memory and spill, but that leaves out the
program's own code (23 MB resident at the start, 47 MB after some queries), network buffers, whatever a library function
allocates inside one call, and pages that the allocator keeps after a free.

The last of these pulls two ways. Giving pages back keeps the process small, but getting them again is a page fault for
every 4 kB.

## What page faults cost

The main job at 3 million orders on 8 workers, three runs in a row from fresh processes. The figures are the workers'.

| Freed pages are returned | Thousands of faults | System CPU s | User CPU s | Peak MiB |
|---|---|---|---|---|
| At once | 3325, 3095, 3090 | 13.4, 12.6, 13.4 | 9.6, 9.5, 10.5 | 258 |
| Over 10 s, large blocks at once (jemalloc's default) | 673, 275, 357 | 2.4, 1.5, 1.8 | 7.7, 8.1, 8.3 | 396 |
| Over 10 s, large blocks too | 669, 240, 289 | 2.4, 1.2, 2.0 | 7.1, 7.5, 7.7 | 447 |
| Over 60 s | 679, 242, 52 | 2.5, 1.1, 0.6 | 8.0, 6.7, 7.2 | 499 |

A fault costs about 4 µs, and returning pages at once more than doubles the job's CPU. A worker's budget is its own to
use, so we keep freed pages for two minutes, and return them all at once when the ceiling is near.

**Huge pages** were expected to win clearly, and did not. At 30 million orders, three runs each:

| | Thousands of faults | System CPU s | User CPU s | Peak MiB |
|---|---|---|---|---|
| 4 kB pages | 1662, 504, 537 | 11.7, 7.7, 12.1 | 91.9, 89.1, 93.7 | 804 |
| `thp:always` | 128, 33, 20 | 27.3, 14.2, 10.8 | 86.4, 90.8, 85.4 | 962 |

User time fell by about 4%, and system time rose by more. They would also break the argument below, since touching one
byte can make 2 MB resident. They are off. On a machine that is not virtual the balance may differ.

## Holding the line

| Option | Verdict |
|---|---|
| Poll resident memory from a thread | Not built. One call can touch hundreds of megabytes before the next look, and it cannot be stopped once seen |
| `RLIMIT_AS`, or an allocator that returns null | Not built. Rust aborts the process on a failed allocation |
| Count bytes allocated minus bytes freed | Not built. It misses fragmentation and kept pages, which above are half of the peak |
| Count only what is allocated, and measure when that could have used up the room | Chosen |

Resident memory cannot have grown by more than was allocated since it was last measured. So the gate hands out half of the
remaining room as credit, and measures again when that is spent: seldom when there is plenty, and every 2 MiB near the
line. It measures what would be resident if every allocated page were touched, so a large buffer counts before it is filled.

To name the culprit we first thought of counting each thread's allocations and frees. But a scan frees buffers that an I/O
thread allocated, and an upload does the reverse, so the counts would drift by as much as the attempt reads or writes. An
arena does not drift. With 256 MiB workers, the allocator and the gate together were 3.7% of the main job's profile.

## When stopping is not enough

An attempt inside one library call sees no stop. If its next allocation would pass the ceiling, the gate makes it wait.
After half a second the watchdog reports it as out of memory, the worker drains, and the process replaces itself with
`exec`, which took about 0.1 s from the last report to the new registration.

The first version was wrong here, and a test with twenty queries showed it in the log: the abandoned thread still held its
memory, so the watchdog went on to blame the next largest attempt, with "the task needs 3 MiB or more, and can have 48 MiB".
An innocent task that was already running alone would have failed its query. Now, once a thread is abandoned, the others are
stopped as if the lease had lapsed, and run again without it counting against them. The test checks who was blamed.

An attempt can wait for memory under any lock, so nothing that ends the wait may need such a lock. The page cache broke
this rule: the watchdog took the cache's lock to shed pages, and a scan allocates while it holds it. Both could have waited
for good, behind healthy heartbeats. We found it by reading, and never saw it on a cluster. The watchdog now tries the lock
for half a second and goes on. Keeping a copy of a segment shares locks with the control thread, so it skips the gate.

## Dividing the budget

| MiB | Of 256 | Of 2048 |
|---|---|---|
| Allocations wait | 244 | 2008 |
| Free pages are returned, then an attempt is stopped | 236 | 1944 |
| Granted to attempts | 144 | 1425 |
| Parquet cache | 16 | 158 |

We first granted 131 MiB of 256. That held two attempts of 48 MiB and not three, and the main job at 30 million orders
peaked at only 178 MiB. On 8 workers of 2 cores:

| `--memory` | Granted | Seconds | CPU s, all nodes | Peak MiB |
|---|---|---|---|---|
| 2048 | 1434 | 6.4, 8.4, 8.7, 13.0, 11.4, 13.3 | 68 to 81 | 731 |
| 256 | 131 | 19.8, 43.6, 30.2, 29.9 | 101 to 109 | 178 |
| 2048, ten minutes of other speed work later | 1425 | 7.6, 7.5, 9.0, 8.8 | 57 to 62 | 518 |
| 256, the same | 144 | 10.3, 10.8, 9.9, 6.7 | 73 to 83 | 229 |

No attempt failed or was repeated in the last two rows. With twenty queries at once, some of them built to break the
ceiling, the highest peak that we saw was 243 MiB of 256.

On a quiet machine of 32 cores, later, `benchmarks/memory.py` gave 5.09 to 5.41 s with 2 GiB and 6.72 to 6.95 s with 256 MiB: 1.31 times
as long, and 149 CPU s against 112. With twenty heavy queries at once at 30 million orders, workers peaked at 222 MiB of 256, the
coordinator at 346 and the store at 140.

## Trying to break it

We then wrote about a hundred queries to do harm, and ran them over 20 million events on two workers of three cores and 256 MiB: every
kind of join on the hot key, every kind of frame, forty joins in one task, values of megabytes, tables of 400 columns. The ceiling
held for all of them, at 240 MiB or less, and no answer that we could check was wrong. But seven were held only by the last resort,
a restart, and so were refused when most could have been answered. Each was memory that nobody had counted:

| Query | What was not counted | Now |
|---|---|---|
| `IN` with 100,000 strings | Each literal crossed the wire as an Arrow stream of its own, in every task. The coordinator reached 1,281 MiB | A long list is one array. It is answered in 0.9 s, with the coordinator at 232 MiB |
| A few strings of 180 kB among many empty ones | The exchange repeated their dictionary in every block, and wrote 405 MiB | A dictionary is judged by its bytes too |
| Reading a table whose long strings lie together | Batches were sized by the average row | In a huge column chunk they are sized by the page |
| Writing 400 columns | A zstd context for each column, and 8,192 rows of each at once | Counted. A table too wide for them is written with Snappy |
| `DISTINCT` with one long string in every key | It was held once, and emitted once for each key | Batches of groups are cut by their keys' bytes |
| `max` of long strings over a frame | See [bounded-windows.md](bounded-windows.md) | Answered |
| `string_agg` of the hot key | See [hash-aggregation.md](hash-aggregation.md) | Refused by the aggregation itself |

Four of the seven are one mistake: a size taken from the average row, or from a string that many rows share. Expect more of that
kind. So the watchdog's error now names the operator that was running, which is how most of these were found.
The next file that we tried had one more: `upper` of long strings from a Parquet dictionary, now computed in slices. A
column of lists whose few huge values lie together was at first refused by a restart, and can now be read.

## What it does not cover

The coordinator and the stores have no such gate. They rely on their own bounds. A statement's text is the weak one: planning a
`VALUES` list of 100,000 rows took the coordinator from 241 to 506 MiB.

## The program's own pages

The budget allows 44 MiB for code. In a test build whose file had just been written, a worker had 49 MiB of it resident when it had only started, and 60 after one scan: the kernel maps each page's neighbours too.
A task of 1 MiB was then stopped for want of memory. The worker now gives those pages up once it has started, and again before it would stop a task. That leaves 16 and 29 MiB.

That broke the ceiling. Allocations took the room that the code had left, and the code then came back without passing the gate. Twenty heavy queries at once, on workers of 256 MiB of a test build, with 8 to 20 clusters side by side:

| The gate counts | Runs | Over the budget | Highest peak, MiB | An innocent task was stopped |
|---|--:|--:|--:|--:|
| The code that is resident | 10 | 4 | 264, of which 232 were not code | 0 |
| At least the 44 MiB that the budget allows for it | 48 | 0 | 240 | 2 |
| The same, and the watchdog is more careful | 60 | 0 | 242 | 0 |

One of those innocent tasks held 2 MiB. We infer that the culprit had ended between the measurement and the choice. So the watchdog now measures again if an attempt has ended meanwhile,
and stops none that keeps to its share unless an allocation waits. The two were not tried apart.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

**Workers.** `--memory` is a ceiling on the process's resident memory as the kernel counts it, so it can be all that
the machine or container has to spare. Expect a worker to stay near its peak for two minutes after a query: it keeps
freed pages for reuse. Up to half of it caches tables, and most of that is given back when tasks
need it. Give each core 512 MiB or more. Down to 128 MiB a core queries still finish, by spilling to
`--dir`, which should be a local SSD. `--spill-limit` bounds that. A task's share also pays for the footer of the Parquet file that it
reads (about 500 bytes for each column of each row group), for zstd's window, and for its own plan and constants if they are large.

A row that is sorted, grouped, joined or written to a table may have about a twentieth of the largest worker's `--memory`, and a lone one twice that.

A worker that logs `an attempt cannot be stopped: restarting` met a single function call that would not end, or would
have broken its ceiling. It fails that attempt, gives its others two seconds, and starts afresh under the same process id.
