# Slow machines, and the tails that they cause

**Decision.** On a large cluster, nobody waits long for a machine that is two to four times slower than most. Its shards go to a spare, its tasks get duplicates
as soon as the others are idle, and those read from the producers. A node whose own link is full does not take that for an outage.

## The problem

[At full size](where-the-time-goes.md), tails took 9 of the job's 22 s. We had read them as waits for the stores and for slow homes. The record shows one cause behind all of them.

| What the record shows | What follows |
|---|---|
| Of the 401 scans that ended in the calm run's last 3.5 s, 396 had read all of their rows. The profile's "wait" includes pushes | They waited for homes, and not for stores |
| The median machine took in 190 MB/s. One took 60, and a dozen 100 to 130, with their tunnels out of CPU. Each was sent the same 400 MB of pushes, and had twelve scans | Every producer waited for the slowest, up to the 5.7 s at which a push fails. 405 calls failed so, to four workers in each of three runs |
| All 693 reports of a lost store came from three to six slow machines in each run, and none from the plain scan | No store was saturated. The reporter's own link had a queue of a second, and a probe on a new connection takes five round trips |
| Of the 96 join attempts that took over 3 s in four runs, 81 ran on machines that had made such a report. Several of the others ran on the first workers by number, which inherit shards | One report cuts a worker off, so its shards move, and move back. They are then copied and read through the slowest links, also by the duplicates |
| The slowest machine's tunnel stayed busy for 7 s after its bytes had ceased | By reading: 600 workers probed each of its four with a new TLS connection, twice a second |
| Duplicates began at 9.5 s, and took 0.6 s. Most workers had been idle since 6.5 s | The winners' mean of 5 s was queueing, and said nothing of a duplicate |

**Two wrong guesses.** The first query's join was not slow for its connections: 38 of its 40 long attempts were on machines that had been cut off.
Its real costs are 1.7 s in which the coordinator reads 60 MB before any task starts, and about a second of handshakes in the scans.
And in the run with a destroyed machine, the sort's tasks were as quick as ever. The coordinator's machine then spent 3 to 4.5 cores outside Crossdock, even while it moved 2 MB/s, where it usually spends 1.5.

## What changed

| Change | Why so |
|---|---|
| Every byte from a store is an answer. A check gets four more of the round trips that connecting has just taken | A paused store's kernel accepts at once, so it is found as soon as before |
| A read that has stalled is taken to stay so for half as long again | One whose rest was small never moved to the other store. The record does not show that it mattered |
| A worker that others keep calling does not declare itself isolated | The reproduction showed this second false verdict |
| When seven eighths of a segment's homes have answered, the rest get as long again, and at least 0.5 s. Their shards then go to one spare | The measure is relative, so a full link of one's own passes nobody over. An output has at most 32 strays, since every worker keeps the log. A stage in overflow waits as before |
| A worker has one small push under way to each home. One that is given up keeps its connection, and the next first waits for its answer | TCP cannot send less than a packet, and 600 workers with four packets each are seconds of queue. Closing the connection would add a handshake |
| A home looks for strays among its own copies first | A push that was given up has usually arrived |
| Probes of a failed worker are 0.5 s apart for every 64 workers | |
| With half of the workers idle and an eighth of the tasks left, the limit is three times the winners' CPU time, and 0.5 s | With half idle, duplicates take nobody's bandwidth. Tasks under 50 ms of CPU are left out, since their time is latency |
| Duplicates go to machines that have no straggler, and have shown at least the median rate | At first they went to the slow machine, once its attempts had been stopped |
| A duplicate reads from the producers, however many | In the record, those that did so took 0.4 to 0.8 s, and those that asked the home 2 to 5 |

All but the first three and the choice of a duplicate's machine apply only beyond 32 workers.

| Not built | Why |
|---|---|
| Hedging every late read between workers | One request to a home becomes 600 to producers, which would feed an overload |
| Letting a worker that is cut off keep its shards for a while | It treats the consequence. It is the next step if false verdicts remain |
| Fewer shards, scans, collectors and forwarders on slow machines | It would gain most. The final aggregate's readers all wait 0.5 s, which is what a slow collector needs to send its 47 MB |

## Figures

**At full size,** on other machines of the same shapes, the calm job went from 22.4 s to 16.8, and no node reported a lost store in six runs. The scans took 8.0 s and not 11.5, and the join 2.6 and not 4.8.
These are single runs, and the later build has other changes too. The changes here were not timed one by one.

**On one machine they gain no time that we can tell from the noise.** 48 workers in 16 network namespaces, each with a link of 80 Mbit/s, ran the job on 3 million orders without caches.
Uneven means one link at a half and one at a quarter, with queues of 1.5 s. Development builds ran in turn, on five cores of a busy machine, and every answer was exact.

| Six runs each | Before | After |
|---|---|---|
| Even links, s | 5.9 to 6.5, median 6.3 | 6.1 to 6.9, median 6.5 |
| Their duplicates, of 183 tasks | 0 or 1 | 6 to 15 |
| Uneven links, s | 8.0 to 13.8, median 10.1 | 9.0 to 13.1, median 10.4 |
| Their scans, s | 5.4 to 9.4, median 7.2 | 5.9 to 7.5, median 6.6 |
| Their false reports of a lost store or of isolation | 44, in five runs | None |

A machine has five tasks there, so a duplicate takes a quarter of the stage, and not a tenth. And a false verdict did some good: it ran the slow machine's tasks again early.
With one worker to a link and under two tasks to a worker, an early build was slower than before: 13.4 to 13.6 s against 11.1 to 13.4. It still sent duplicates to the slow workers.

Ten more uneven runs each lost a machine and its disks at a random moment. All were exact, and left no copies. One still had three false verdicts, so a round trip of several seconds can yet cause them.

## The last tasks of a wide stage

The records of the runs that took 14.0, 15.6 and 16.8 s show what was left.

| What the records show | What follows |
|---|---|
| Nine tenths of the scans had begun after 2.9 s, and the last at 6.2 to 6.7 s, while over 150 workers were idle. The join's last winner began 1.6 s into that stage in two runs of three | They waited for slow homes. Any start in the stage renewed the wait, and only the longest line was looked at. The caches were off, but the scheduler takes a worker that has read a file to be warm |
| Machines took 9 to 28 scans, and those that took 24 were as late as those that took 12 | Three scans to a worker bind the work three seconds before it is done |
| Several machines in each run finished next to nothing, and some attempts had used no CPU after 7 s | TCP shares a link by connections, so 600 workers' pushes starve a slow machine's downloads |
| About 330 duplicates began together, and two thirds lost | We infer that most repeated a push that was waiting for the same slow homes |
| Four or five of the twelve machines that ended the join had shown under three quarters of the median link's rate | The heartbeats already say which machines will be late |

One machine cannot stage 150, so `uneven_machines.rs` in the scheduler's tests plays the scans and the join against the real scheduler, with the recorded sizes and speeds.
We fitted one figure, how much slower a slow machine's cores are. Unchanged, it gives 7.9 and 2.6 s where the records have 8.0 and 2.6, and with the milder run's speeds 7.8 and 1.9 for 8.0 and 1.9.
It has no slow senders, stores or collectors. **These seconds are simulated,** as means of two seeds' third and fourth jobs. Each row adds to the one before, and all apply only beyond 32 workers, or with 16 idle ones.

| Scans, join; duplicates | As in the worst run | As in the best | Even machines |
|---|---|---|---|
| Before | 7.87, 2.60; 378 | 7.79, 1.86; 331 | 6.67, 0.80; 344 |
| A scan's last three tasks for each core go out one to a core. They leave a warm home that has started nothing for 0.3 s | 7.37, 2.49; 353 | 6.99, 1.82; 306 | 6.81, 0.81; 284 |
| Any task leaves a home that has started nothing for 1.5 times the winners' mean | 7.38, 2.25; 347 | 6.99, 1.84; 311 | 6.81, 0.81; 284 |
| On an idle cluster, an attempt's last push is timed from its own start | 7.24, 2.27; 221 | 6.96, 1.85; 206 | 6.69, 0.80; 144 |
| The limit there is 1.5 times the winners' CPU time and 0.5 s, and not 3 times | 7.26, 2.06; 291 | 6.92, 1.79; 254 | 6.69, 0.80; 144 |
| Behind a weak link, an attempt gets a duplicate once it has taken the winners' mean. No duplicate goes there | **7.08, 1.82;** 392 | **6.91, 1.60;** 352 | **6.69, 0.80;** 144 |

A link is weak if it has shown under three quarters of the median's rate, and is among the slowest eighth. A first job's scans, whose tasks never waited for homes, go from 7.69, 7.21 and 6.75 s to 7.01, 6.94 and 6.80.

| Tried in the model | Why not |
|---|---|
| Leaving a home after the winners' mean, or after 0.3 s | The join on even machines takes 0.95 s, not 0.8, since the moved tasks must fetch their input |
| Only taking tasks from stalled lines, with three scans to a worker | Even machines lose 0.15 s. The work is bound sooner than before |
| One scan to a worker | At most 0.2 s more, and a real link would stand idle between tasks |
| Duplicates once an eighth of the workers are idle, or for machines whose attempts are old | Up to twice the duplicates, and no gain beyond the noise |
| Passing over slow homes after 0.1 s | 0.2 s in the worst run and none in the others. The model does not charge the join for the strays |
| Duplicates on any idle core, weak links last | 0.4 s worse. We infer that early on the only idle cores are often there |

**A mistake:** our first model ran the orders last and made their tasks a third too large. The first rule then also reordered the scans, which helped there, and with real workers put the tasks with the most output last.
The rule now leaves the order alone. The rejected options were measured in that first model.

Two more changes came from the records and from real workers.

| Change | Why | By itself |
|---|---|---|
| The directory names the workers behind weak links, at most 24 machines and once a second. They keep their shards, but are the last choice as collectors, spares and forwarders | In two runs of four, 35 of the 36 calls that were logged as slow after the scans went to machines with 0.60 to 0.69 of the median rate | Not measured. We infer that such calls cost each of those runs 0.3 to 0.7 s |
| A stall counts only after 10 s while a winner has over eight unsettled tasks beside it, on any cluster | A file of nine rows set a scan's mean at 0.1 s. Every other task was then started again whenever it had waited 3 s for its download | 31 attempts for 28 tasks, not about 95. The last row below |

**With real workers,** 36 of two cores ran the job on 9 million orders without caches, and three had 0.45 to 0.65 of the others' link. These are dev builds on six cores of a machine whose load was 40 to 140.
Every answer was exact. The slower links are too slow for any to count as weak, and with the quicker ones the cores are the limit too.

| Seconds, with a cluster's first job before the colon | Links of about 34 Mbit/s | Links of about 115 Mbit/s |
|---|---|---|
| Before | 30.7: 31.3, 31.3. 31.8: 29.8, 30.7 | 11.7: 12.4, 12.4, 11.9 |
| The five rules, with the reordering | 30.5: 28.0, 28.0. 27.3: 29.1, 30.6 | |
| Those and the two above | 27.7: 26.7, 29.4 | 13.8: 11.9, 12.4, 12.3. 12.1: 12.3, 12.0, 10.4 |
| Without the reordering, as it is now | 28.0: 25.5, 25.5 | 13.1: 12.2, 12.5, 11.9 |

With a worker killed late in the scans, the first column's rows took 30.7, 27.3, 26.8 and 28.5 s. So later jobs gain a sixth on the slower links, and **nothing on the quicker ones,** where a first job may lose a second.

## What is left

| Loss | Cause | What to try |
|---|---|---|
| The scans need 5.1 s, and not the stores' 3.6 | Each machine takes in 610 MB of files and 430 MB of pushes, at 205 MB/s | Only fewer bytes |
| About 1.5 s beyond that | The last tasks' own CPU and push, and slow machines that are still full homes | Deal shards by the last query's rates. But only about half of the slow machines were slow in the next run too |
| About 1 s in the join, and 0.2 s in the final aggregate | Slow machines still begin their share of each stage's tasks, and some of a scan's last | Start none behind a weak link while other cores are idle |
| 4 s in a cluster's first scans | Each machine opens 2,650 connections, for about 8 CPU s. A new one has since become two round trips shorter | Fewer homes, or connecting while idle. The latter costs a large cluster millions of connections that it may never use |
