# The store, and reaching a hundred of them

**Decision.** Our store speaks S3, and on the same port a small protocol for the two operations that move nearly all
bytes. The spool is not synced. Clients place objects by name alone, and bound what they ask of all stores together.

## A second protocol

A bulk connection proves the secret once. Then a request is a list of ranges, or one whole object (837b76b). It adds
nothing that S3 cannot do, so any S3 service can stand in. [Merging outputs](merging-outputs.md) has what the lists
save.

Each connection has a thread that blocks on its socket and on the disk, and ranges leave by `sendfile`. On the main job
the store moves 14 GB for 7.6 CPU s.

## What would have broken at 600 workers and 100 stores

These came from reading the code with those numbers in mind, not from a failed run (6225a3a).

| Was | Would have meant | Is |
|---|---|---|
| A worker asked every store twice a second whether it lived | 120,000 signed requests a second. One slow answer in a hundred cut the worker off and doubled its tasks | A store is asked promptly only while a request waits for it in silence. Idle ones take turns, each about every 8 s, which keeps a connection open |
| An object went to the store that its name hashed to | The fullest store gets about 18 of 1,000 files, and the scan waits for it | Names that differ only in a leading number are dealt in turn: 10 each |
| Each fetch had 16 requests under way | Up to 384 from a worker, and 2,300 at each store | 32 from a worker |
| Idle connections sent a keep-alive every second | Over 100,000 packets a second | Only connections in use do |
| Three seconds without an acknowledgement broke a connection | A congested path would break the retry too | Nine, for a while after a break |

Files that `INSERT` writes have no leading number, and still go by hash.

## The kernel's share

Moving bytes was a fifth of the main job's CPU, and much of that was timers and wake-ups, not copying. Our test machines
default to BBR, which paces what it sends. The main job on a quiet machine of 32 AMD EPYC cores, four runs each, with
the congestion control set on the route:

| | Seconds | Workers' system CPU s | The store's CPU s | Seconds, store at 10 Gbit/s |
|---|---|---|---|---|
| BBR | 4.49, 4.11, 4.01, 3.81 | 9.5 | 11.3 | 6.87, 6.57 |
| CUBIC | 3.84, 3.91, 3.75, 3.53 | 7.7 | 7.6 | 6.68, 6.78 |

The wall times drifted by as much as they differ, but the kernel's time fell by a quarter, as it did on an Intel
machine. So bulk connections ask for CUBIC, which is Linux's usual default anyway. On a path that loses packets at
random BBR should do better. We did not measure that: stores belong near their workers.

Two other ideas came to nothing. Waking a reader only for 384 kB at a time (`SO_RCVLOWAT`) saved nothing beside CUBIC:
0.25 to 0.33 CPU s for 360 MB, against 0.25 to 0.32. And `splice` from socket to file was not built, because the copy
that it would save was 0.2% of the profile.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Folders

Every node marks its folder with a file `.crossdock`, and deletes only files of its own naming there. A store refuses a new folder in which
`objects`, `incoming`, `uploads` or `ballast` is in use, and a file system that does not keep times to the microsecond. The other nodes refuse one that has another program's `cluster-id`.

### Placement and links

**Stores and links.** A byte that a query scans crosses a store's link, unless it is cached. A byte that it exchanges crosses the links
of two workers once. It goes to a store only after a worker is lost, when workers are short of room, or when a large result streams from it. On real networks these links usually limit a heavy query: see
`input_bytes` and `spooled_bytes` in `system.queries`. Each store logs its traffic once a minute. For disk, allow the stores the tables' copies and
the `spooled_bytes` of the heavy queries that run at once, and the workers twice those `spooled_bytes`. `--spool-limit` bounds one query's.
Its default only stops runaway joins: 32 times what the query reads, and at least 64 GiB and 4 GiB for each core.
The less room a worker has, the smaller its objects are, and the more requests their readers make. Give it a limit of at least twice its `--memory`.

Objects are spread over the stores by their names (numbered files go to each in turn), so **the list of stores and its order are fixed** for the
life of a cluster, and a changed list is refused. To grow, start a new cluster and load the tables into it. With several stores,
each table file is on two of them, so allow twice the tables' size. A single store has one copy: put it on a replicated disk, or use an S3 service.
