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

## What is left, by the later record

| Loss | Cause | What to try |
|---|---|---|
| 1.5 s at the end of the scans | Slow machines still take twelve scans each. Their duplicates begin at 6.6 s and take up to 1.3 | Give a machine scans by the rate that it has shown |
| Up to 0.4 s in the join | A slow home's fourth task waits 1.5 s for a slot on an idle cluster, since any start in the stage renews the wait for homes | Time that wait for each line |
| About 0.5 s in the final aggregate | Only half of the machines collect, and every reader waits for the slowest of them | Choose collectors by their links, or turn to the producers when one lags |
| 4 s in a cluster's first scans | Each machine opens 2,650 connections, for about 8 CPU s. A new one has since become two round trips shorter | Fewer homes, or connecting while idle. The latter costs a large cluster millions of connections that it may never use |
