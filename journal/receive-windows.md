# Receive windows from one budget

**Decision.** A node divides one budget of bytes among all the connections on which it receives bulk data, as their TCP receive windows.

## The problem

[The windows on requests](bytes-in-flight.md) bound what a worker has asked for, but not what is in the network. One 4 MiB download alone overflows
the queue in front of a slow link, and pushes arrive unasked. Each packet that is dropped there has already crossed the store's link. On ten workers
of 0.13 Gbit/s the store sent 1.12 times the job's columns, where a scan alone takes 1.05.

## The design

| Question | Answer | Why not otherwise |
|---|---|---|
| How is S3 paced? | By the socket's receive window | Smaller requests would bound the bytes too, but S3 counts requests |
| Which option? | `TCP_WINDOW_CLAMP`, set again as bytes are read | `SO_RCVBUF` is capped by a system setting, and also stops the sender whenever the reader is late |
| Which HTTP client? | `hyper`, for ranged GETs of 256 KiB or more | `reqwest` hides its sockets. It keeps everything else, and downloads through a proxy are not paced |
| How large is the budget? | 256 KiB and 10 ms of the measured rate, beyond a round trip's worth. It doubles in 2 s without a loss, up to 16 times, and halves at one | A fixed window throttles a fast link. Delay alone would throttle a network whose delays vary |
| Distant senders? | Beyond 10 ms they are left to TCP | The budget would take seconds to grow to what they need |
| Many senders at once? | A large query's push of 256 KiB or more waits until the receiver asks for it, and eight arrive at a time | A window cannot be less than two packets |

## What it gains

The main job with empty caches, on S3 behind capped links. The workers' links together have 12/7 of the store's rate. Times are multiples of what the job's columns need
on the store's link. The whole cluster ran on four cores of an overloaded machine, so trust the bytes and the drops more than the times.

| Shape | Pacing | Time | The store sent | Drops | Time to connect to a worker, 90th percentile |
|---|---|---|---|---|---|
| 3 million orders in 5.5 s; 10 workers of 1 core | Off | 1.61, 1.55 | 1.12, 1.12 | 1,056, 1,112 | 38, 40 ms |
| | On | 1.38, 1.46 | 1.06, 1.05 | 333, 267 | 32, 31 ms |
| | On, never widening | 1.60, 1.55 | 1.04, 1.05 | 92, 138 | 23, 25 ms |
| 30 million in 60 s; 8 workers of 4 cores | Off | 1.53 | 1.15 | 14,893 | 44 ms |
| | On | 1.44 | 1.04 | 3,181 | 34 ms |

In the last two, the join was short of CPU, and the scans ended at 1.20 and 1.15. The workers also uploaded their whole exchange.

With packets of 4 kB and links of 30 Mbit/s, pacing gained nothing that we could tell from the noise: 1.31 to 1.42 with it, and 1.22 to 1.41 without.
The store sent the same bytes either way.

## What went wrong

- **A connection's own shortest round trip is not the network's.** One that was opened while the queues were full measured up to 170 ms, and so got a window of megabytes.
  The shortest is now remembered for each address.
- **Short queries were exempt.** But a large query's first stage may begin as a short one. Their large downloads were then paced too, until that proved [too dear](the-tail-on-s3.md).
- **The window on requests let everything in.** A download that waited behind a short query, or was merely slow, was taken to be stuck and no longer counted. A worker's five tasks
  then shared its link, ended together, and pushed while the store's link stood idle. Now only a download that receives nothing is stuck, and the window may fall to half of its first size.
  By itself, on the links of 30 Mbit/s, that cut the drops from about 2,300 to 430 to 640, and tasks now end one after another. The job took 1.32 to 1.36, against 1.31 in one run before, so it gained no time.

## Fetching ahead across tasks

We meant to tell each worker its next scan task, and did not build it. A worker already has more slots than cores, so its next task is usually downloading.
One more slot shows roughly what a hint could gain. With 10 workers of 1 core the scans ended at 1.29 to 1.37 with it, and at 1.30 to 1.60 without. Halving the window on requests,
so that tasks end one after another, gave 1.24 to 1.34 with no more memory. A hint would also waste the store's link whenever another worker took the task.

Fewer offers at a time, offers from 64 KiB, and a smaller window on pushes made no difference that we could measure.

## Where the time goes

On those slow links, of the 1.33, the store's bytes take 1.06 and planning 0.03. The store's link is not full for 0.10, mostly while the last row groups
cross a few workers' links. The stages after the scans take 0.14, short of CPU. Neither the full link speeds nor 96 workers have been measured with pacing.
