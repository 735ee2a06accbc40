# Six hundred workers

**Outcome.** The full job, 4 billion events and 600 million orders, takes 35 to 45 s on 600 workers, with or without a
machine destroyed under it. Half of that is one client reading 22 million rows. [The benchmarks](earlier-benchmarks.md)
have every run.

## Getting there

Each step was cheap enough to repeat, and each found something that the one before could not.

| Step | What it found |
|---|---|
| Reading the code for anything that is workers times stores | Every worker probed every store twice a second: 120,000 requests a second. Starting a wide stage delayed leases by up to 0.7 s |
| The scheduler alone, against 600 simulated workers | 670,000 to 930,000 events a second on one core. The whole job has 7,500 tasks, so this is not a limit |
| 200 real workers on one machine | Nothing |
| 16, then 64 machines | Our own benchmark's client kept every row in memory, and read only a million a second |
| The full data, first try | Most loads failed (below) |
| The full data on 53 workers | The answer was exact, in 43 and 41 s |
| 600 workers | The same, in 37 s |

**The first try ran no query.** Eighty machines loaded at once, and the coordinator takes 32 uploads at a time. The others waited
unread, and the HTTP library gives up on a connection that has taken nothing for 30 s. No small test waits that long.
Uploads now wait as long as the load's lease holds. We also started the workers before counting the rows, which was the
expensive mistake. The second time the whole job ran first on 53 workers that shared the stores' machines.

## What we guessed wrong

**That 600 workers would be about ten times as fast as 53.** The stages took 19 to 22 s on 53 workers, and 14 to 19 s on 600.
Both had the same 50 stores, and those move 90 GB of Parquet out, 92 GB of spool in and 92 GB out again, whoever asks. That is about
300 MB/s for each store, through tunnels that use its cores. The 1,200 worker cores were busy for about a twelfth of the stages' time. The 53 workers could also
serve each other [copies](reading-from-the-producer.md), which 600 do not. On this network the stores set the time, so they are what to add.

**That the coordinator would be the limit in sending the result.** While it sent, it used under half of one core of its eight. The
connection carried 0.93 Gbit/s, which was all that one TCP stream could get, and the client used 0.8 of a core. The rows are 2.2 GB
in PostgreSQL's text protocol. As `COPY`, which is 1.4 GB, the whole job took 23 to 31 s.

**That a destroyed machine would show.** It closes no connection, so only silence gives it away. Its four workers' attempts, a dozen or so, got duplicates
half a second later. That is lost in the noise of the network: the slowest run of all had no fault.

## What did not scale as we wanted

From 16 workers to 64, with four times the rows and the stores, the time should have stayed within 1.3 times. At first (0945c7e) it went from
5.1 s to 8.8 s, which is 1.7 times.

| | 16 workers | 64 workers |
|---|---|---|
| The scans | 2.8 s | 3.2 to 3.6 s |
| The join | 1.3 s | 1.6 to 2.7 s |
| The last two stages | 0.1 s | 0.2 to 0.7 s |
| The rest: mostly the client, reading the result | 0.8 s | about 3 s |

The result grows with the rows, and there is still one client. The stages alone grew 1.3 to 1.5 times. Tasks there compute for 0.1 s and wait
0.6 s for the network, and a stage ends with its unluckiest task, of which there are four times as many to choose from. In one run a single join task
stalled, and was duplicated only after 2.4 s.

With the leaner client, the workers' copies and CUBIC (1dab96a), other machines gave 3.76 s and 5.12 s, which is 1.36 times and still a miss. The stages
grew 1.17 times. The rest went from 0.25 s to about 0.9 s, in step with the result.

## What we would try next

1. Several endpoints for one Flight SQL result, so that a client can fetch ranges side by side.
2. Duplicating sooner when cores are idle, since an attempt that waits costs nothing to repeat.
3. Copies on large clusters, kept by machine and not by worker, to take a third of the traffic off the stores.
