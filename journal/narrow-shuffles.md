# Narrow shuffles

**Decision.** Beyond 32 workers, every request between workers must bring enough work to pay for it. That decides how many homes, producers,
readers and parts of a hot partition an exchange has. The other side of a hot partition is forwarded in stripes. On 32 workers or fewer, plans are as they were.

## The problem

We ran 600 million orders on 600 workers, four to a machine. The join took 7.9 s for 0.6 s of CPU a core, and the final aggregate 5.3 s for 0.04 s.
Links carried a tenth of what they can, while over a third of the cores moved packets. The attempts' records and the code show these causes:

| Cause | Requests, by calculation |
|---|---|
| The scan's last tasks were made small, and 801 had one row group. Their 6.4 MB fell just under the 7.2 MB at which an output is cut up, so each went whole to a collector of its own. All 1,800 ordinary join tasks then asked about 450 workers | over a million |
| 677 parts of hot partitions each asked all 600 producers of the orders | about a million |
| The join's outputs of 1.7 MB went to 150 or 300 collectors, which each of 1,200 final tasks asked | about 700,000 |
| An answer brought at most 2 MB along, so each of those readers went round its workers several times | included above |

**A wrong guess:** we had blamed the hot key and the log of winners alone. But ordinary tasks, which should read from their own worker, waited 3 s too.

On one machine, connections cost most. A first run on 150 workers opened 21,000, at about 1.4 ms each. A third of that is cryptography.

## The rules

| Rule | On 600 workers at full size, by calculation |
|---|---|
| An exchange has √(work ÷ cores of a worker ÷ 1 MiB) homes, and at least 32. It has more if a core would otherwise get over two usual tasks. The planner says so by the number of partitions, two for each core | The scans keep 600 homes. The sort has 128 ranges, not 445 |
| A scan's task has 256 KiB for each home, unless its output is small enough to be collected | 1.6 million pushes, not 2.4, and no tiny last tasks |
| An output is collected only if at least four producers can share the collector | No scan output is collected. The join's go to 150 workers at most |
| A reader of collectors has 1 MiB of work for each one beyond 32 | About 200 final tasks, not 1,200 |
| A hot partition has over 96 parts only if each has as much for every producer of the other side | About 170 parts of four partitions, not 677 |
| A reader of many workers takes up to 16 MB with the first answers | One round, not three or four |
| 24 forwarders each fetch a stripe of a hot partition's other side from its home, once | 24 requests for each part, not 600 or more |
| Ties among idle workers, and the choice of collectors, go round the machines | 200 tasks use 150 links, not 55 |

A square root balances a home's share of the work against a request from every producer. Ours is about a third of the width at which a lone query
on a perfect network would be quickest. By estimate that costs such a query up to 0.1 s, and saves two thirds of its requests.
An estimate can be far too low, so an exchange is sized for at least an eighth of what its producers read.

A query that is alone takes the same homes as the last one did, since connections to them are open. Queries that run together begin at different workers.

## A hot partition's other side

| Option | Verdict |
|---|---|
| Filter it by the hot keys, and broadcast that | Not built. A hot partition also holds ordinary keys, spread over all its parts, and they need the rest. Writers would have to set hot rows apart, and would do so differently when run again with other memory |
| A small stage that gathers it into a few outputs | Not built. It adds a barrier |
| Read it from its home | 96 parts would take 550 MB through one link |
| Forwarders | Chosen. They keep no state that matters, and the reader checks the producers' seals as ever. If one fails, the reader asks the producers |

## Handshakes

The TLS library's default made each client generate a P-384 key that no server ever picked: 1.7 of 11 CPU s of cryptography in the first run above.
Nodes now offer only the hybrid of X25519 and ML-KEM that they always agreed on. Resuming sessions would save only the signatures, under a tenth of a connection's cost, and was not built.

## Figures

`wide_job.py` with 3 million orders, on workers that shared five cores of a busy machine. Development builds ran in turn, three times each, and every answer was exact.
The later build also has that day's changes to scheduling and overflow.

| | 5ccb913b | 3476ad6e |
|---|---|---|
| 30 workers, connected: CPU s | 15.8, 13.9, 15.6 | 14.3, 15.2, 14.6 |
| 150 workers, first run: CPU s | 62, 59, 62 | 27, 25, 27 |
| Its connections | 19,900, 20,000, 20,400 | 4,700, 4,500, 4,500 |
| Its TCP segments, thousands | 454, 453, 459 | 125, 120, 121 |
| 150 workers, second run: CPU s | 31, 27, 29 | 26, 19, 24 |

So the first run costs 1.8 times that of 30 connected workers, where it cost 4.0, and the second 1.6 where it cost 1.8.
In the two worse series a worker was left out as slow, and the second run opened 2,400 connections and not 280.

On 300 workers, in one series, the later build took 45, 31 and 27 CPU s, and opened 7,700 connections at first. Idle workers take about 8 of those seconds.
The earlier build never answered. Two runs passed their limit of 60 s, and one ran out of memory, each after opening about 200,000 connections or more.

The rules were not timed one by one. An earlier build had only these rules, the streamed log and the handshake, without forwarders or ties by machine.
In one series it cut a first run on 150 workers from 78 CPU s to 38, and the third from 25 to 21.
Forwarders need more producers than these tables have, so their gain is only calculated.

With 30 million orders, 300 workers on five cores gave no usable figure for either build: leases lapsed, and requests timed out.

On a quiet machine of 32 cores they do. These are release builds in turn, three times each, with `wide_job.py --then 300 --runs 1` on 30 million orders (seed 6911).
Every answer was exact. The later build has [a shorter handshake and one push to each home](slow-machines.md), among other changes. 600 workers were not run.

| CPU s | 8cf62db8 | f95746c3 |
|---|---|---|
| 30 workers, connected | 113, 97, 100 | 99, 96, 95 |
| 300 workers, connected | 153, 125, 130 | 126, 120, 125 |
| … over the 30. It was 1.9 before narrow shuffles | 1.35, 1.29, 1.30 | 1.27, 1.25, 1.30 |
| Their first run, which opens about 62,000 connections | 310, 212, 220 | 204, 184, 195 |
| … over the 30. It was 3.8 | 2.74, 2.20, 2.21 | 2.06, 1.92, 2.04 |

## Where a worker's CPU goes

These are `perf` samples of the release build of 8cf62db8, on a busy machine. **We changed nothing for them.**

| Profile | What it shows |
|---|---|
| 150 idle workers: 4.3 ms a second each | It is wake-ups, and no function has a twentieth. Heartbeats take half, and the threads for copies, the cache and I/O an eighth each. Those guard the memory ceiling and the disk, so we left their intervals |
| Their first job | Key exchange and signatures take about a fifth of the network threads, and waking threads about as much |
| The job on 30 million orders, three workers, loopback | **Encryption is not the eighth that the job had lost:** its ciphers take 1.1%, and its copies 1.6%. The attempts' threads take 85%. Zstandard has about a tenth, and no other function over 2.6% |
| Its `memset` and `memmove`, 9.5% together | The largest callers are the exchange's encoder, which clears records (1.3%), Zstandard (1.3%) and growing allocations (0.9%) |

So a sixth of the job's CPU would take a dozen separate changes, each of about 1%.

## Not done

- **Partitioning in two levels.** Collectors are a second level for requests, but blocks stay as small as they were written. It [would not pay](the-main-job-on-one-machine.md#three-changes-that-would-not-pay).
- **Idle workers** still use about 5 ms of CPU a second each, with the coordinator's part, in heartbeats and in three threads that poll.
- **A storm of connections can still fail a small worker's task** with "out of memory", although the task needs 1 MiB. We saw that twice, on the earlier build only, and did not confirm that sockets' buffers are the cause.
