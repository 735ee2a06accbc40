# The third exchange on real machines

## The questions

One machine of 32 cores holds at most 60 million orders, and its links are queues in one kernel. It leaves three questions.

1. **Does a worker whose share of the shuffle is as large as its memory keep its link full?** Our stand-in has 256 MiB workers whose disk is the page cache
   and whose links carry a few MB/s, so neither disks nor CPU ever limit it. The smallest cluster that answers is the deep run's: 8 workers of 8 cores and 8 GiB,
   16 stores of 3 cores, a coordinator and a client. The second design took 3.7 times a plain scan there.
2. **Does anything grow with the square of 600 real workers?** The simulation has their messages but not their sockets, and the second design lost every lease
   at this size and at no smaller one. This needs 150 machines of four workers each, for a few minutes, once.
3. **Does a shuffle of several times the workers' memory end, exactly, while machines vanish without closing their connections?** That needs 600 GB of tables
   in two copies, and so about 70 disks of 24 GB.

Every answer below was fetched by ADBC, and a SHA-256 of each column equalled that of the answer worked out without the engine (seed 40417).
All are single runs. The network is made of tunnels that use the machines' own cores, and the machines differ in speed by up to 2.5 times.

## The deep run

600 million orders, caches off, build 272f9ed1. A plain scan of the job's columns took 30.2 s.

| | In all, s | Its stages | Over the plain scan | The scans | The join |
|---|---|---|---|---|---|
| The second design: calm; a worker killed | 145; 128 | 134; 117 | 4.2; 3.7 | 102; 84 | |
| Calm, twice | 103; 92 | 98; 87 | 3.2; 2.9 | 75; 69 | 19; 14 |
| A worker killed at 44 s, and back on an empty disk | 117 | 110 | 3.6 | 90 | 16 |
| Calm, with room for both copies (`--spill-limit 60GiB`) | 96 | 90 | 3.0 | 77 | 9 |
| The same without receive windows | 91 | 84 | 2.8 | 71 | 9 |

We aimed at 2.1 with a kill, and missed it. Nothing spilled.

**The links are full, and they carry less than we assumed.** Plain TCP brought each worker 430 MB/s from the stores alone, but 296 when the workers all sent to each other.
The job's scans kept up 290. At that rate the scans and the exchange need 61 s, which is already 2.0 times the plain scan, and the join's CPU adds 6 s.
With both kinds of stream at once plain TCP reached 400, so a job that sent less could go faster.

**A wrong guess: that our receive windows held the slow workers back.** Some were clamped to two packets. Without them the rate rose by 4%, which is within the noise.

What is lost beyond the wire:

| Loss | Cause | What we did |
|---|---|---|
| 5 to 9 s at the end of the scans | Each worker held 34 attempts, 24 of them waiting to flush. The slowest took 16 to 25 s a task | Bounded the queue at 160 MiB. The run below had no such tail, but its workers are smaller, so the gain by itself is unmeasured |
| 5 s in the join | Copies overflow to the store at a third of the disk | Nothing. Overflow cost the scans no time, since outbound links had room |
| 21 s after the kill | The survivors were full, and producers waited for saves while the new worker stood empty | Saves and eviction no longer [hold pushes up](keeping-the-links-full.md). Not rerun here |
| Readers avoided a healthy worker for 3 s | The timeout for connecting was 1 s, as is TCP's first retransmission | 1.3 s. The run below logged none of these |

## Five times the full size

3 billion orders and 20 billion events: 575 GB of tables, 450 GB scanned, 317 GB shuffled and 107 million rows returned. There were 32 workers of 4 cores and 12 GiB
with the default caches, 72 stores of 2 cores, a coordinator and a standby. Each worker's share of the copies is about twice its room, so most of the shuffle goes to the stores, some of which filled up.

**The first try ran no query,** as [on 600 workers](six-hundred-workers.md). Each loaded file's second copy passed through the coordinator, at 300 MB/s, which would have taken 33 minutes.

| Option | Verdict |
|---|---|
| A store fetches from its neighbour | Stores know nothing of each other, and should stay so |
| The client always sends both copies | A lone loader on a slow link would take twice as long |
| It sends both only while other loads are under way | Chosen. Generating and loading took under 6 minutes together |

| | Build | In all, s | Its stages | MB/s shuffled for each core | Short queries: median and p99, s |
|---|---|---|---|---|---|
| Calm, 32 workers | 46a37d5f | 252 | 223 | 11.1 | 0.28 and 14.9 |
| With faults | eb135c5f | 284 | 252 | | 0.79 and 22.8 |
| Calm, on the 27 workers that were left | eb135c5f | 279 | 249 | 11.8 | 1.18 and 15.2 |

The stages are counted up to the last, which runs at its client's pace. The second design shuffled 7.4 MB/s for each core, with nothing beside it, and we aimed at 15.

The faults: a machine destroyed every minute (five in all), eight workers given SIGTERM at 67 s and back on empty disks at 147 s, and the coordinator killed at 192 s, in the join.
The client sent the statement again, and 2.6 s after the kill the successor's query began, with 5,707 finished tasks adopted. No worker passed 11.3 GiB, and the stores' spool was empty at the end.

The short queries are the interactive mix, but on these tables each reads a hundred times as much as on the stand-in. One burst of 300 alone kept the cold cluster busy for 30 s.
So we sent 4 a second, without bursts. All 3,481 were answered, and equal texts gave equal rows. Three hundred met a dead connection after the failover, and were sent again.
The p99 is that of a join of 55 million events to 65 million orders, and of a scan of 1.5 billion readings.

Where the time goes, in the first run:

- **The scans, 141 s.** Links carried about 200 MB/s in and 130 out, and three of each machine's four cores were busy, a third of that in the tunnels.
- **The join, 80 s,** for 19 s of CPU on each core. Its tasks waited for the store. Workers also uploaded 130 GB that had been read or soon would be, because the join's own output made them short of room.
  A run holds all of a home's shards, so none of it can be dropped before the join ends.
- **The client, 29 s,** at 3.7 million rows a second. On an idle cluster it read 6.9 million.

**A cliff that we did not mend.** One day of one depot took 0.2 s beside the job on 32 workers, and 3 to 10 s on 27, on the same build. We infer that its estimate of about 3 CPU s
lies between the two clusters' limits for the express lane, which is 25 ms for each core. Beyond that limit a query's downloads and tasks wait in line with the job's.
Moving the limit would only move the cliff. Priority should fall by degrees with the work that a query has done.

## Six hundred workers

600 million orders, caches off, build 0f06bf68. There were 150 machines with four workers of 2 cores and 7 GiB each, and 50 stores of 3 cores. Generating and loading took about a minute.

| Seconds | In all | Its stages | The scans | The join | The final aggregate | The client |
|---|---|---|---|---|---|---|
| The second design, a machine destroyed | 18.5 | 15.6 | 7.2 | 2 to 3 | 4 | 3 |
| The cluster's first query | 26.7 | 16.2 | 7.6 | 5.5 | 2.4 | 10.5 |
| Calm | 22.9 | 14.8 | 7.8 | 4.8 | 1.8 | 8.1 |
| A machine destroyed in the scans, with 15 attempts | 20.7 | 14.4 | 7.8 | 4.9 | 1.3 | 6.2 |
| One destroyed in the join, with 12 | 21.3 | 16.1 | 8.1 | 6.2 | 1.6 | 5.3 |

We aimed at 11 s, and are **slower than the second design**. The stages are counted up to the last, as above. No lease lapsed, and no task ran twice without a fault.

- **The scans are the stores'.** A plain scan took 8.0 s, so the exchange adds nothing to them.
- **The join takes 5 s for 0.4 s of CPU on each core.** For its first second the machines and their links are idle, while the coordinator sends about 50 MB and the workers relay the log of winners.
  Its last second is a few stragglers. The final aggregate begins with a like pause.
- **The client is the regression.** The sort by ranges left 445 small outputs on as many workers, and the coordinator read them at 36 MB/s, with under two cores busy.

The coordinator read eight outputs at a time, so we guessed that it mostly waited for new connections. It now reads groups of up to 256 MiB. On one machine, with three workers that claim 200 cores each, that
made no difference: both took 2.1 to 2.6 s. That machine has no delay between its nodes, and cannot be given one. So a fourth question needs real ones:

4. **Do longer groups bring a result from hundreds of workers faster?** It needs only 600 small workers on eight machines, and a table of the result's size.

| 480 workers, 465 outputs, builds in turn | Seconds to fetch 21.7 million rows |
|---|---|
| Eight outputs at a time (0f06bf68) | 4.90, 4.09; 4.43, 3.76; 4.53, 4.54 |
| Groups of 256 MiB (ce2c6ea5) | 4.46, 5.32; 3.40, 3.12; 3.76, 5.39 |

Only the rows were counted here. **On average it is a tie,** and this cluster did not reproduce the 6 to 8 s. The three slow runs of the longer groups are those in which the client spent
4.6 to 11 s in its kernel, against 3 otherwise, so we kept the change. A first series was spoilt: it waited for 600 workers, and so ran each query while the next build's workers were starting.

What we would try next, in order: send the log of winners while its stage still runs, so that nothing is relayed at the barrier; give a result fewer and larger ranges; and let a Flight client fetch from the workers.
