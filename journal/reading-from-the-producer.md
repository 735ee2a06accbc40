# Reading from the producer, and starting early

*Replaced by [pushing to workers](pushing-to-workers.md).*

**Decision.** Consumers wait until their input is durable. They read it from the stores, unless its producer found the
stores slow: then the producer also keeps a copy, which consumers try first. Nothing ever depends on a copy.

## The problem

With one store behind 10 Gbit/s, the main job took 9 s instead of 4. The scan sends 4.8 GB out of the store while 4.7 GB
of spool go in, which a duplex link does at once. Then the join spent 3.8 s taking the same 4.7 GB out again, while the
workers' own links were nearly idle.

## Both sides of both questions

883d92b has two prototypes, and 359d61d removes them. Each is its idea at its best, and neither keeps the promises.

- **Early:** an attempt reports before its last upload ends, and a reader that is too soon waits.
- **Producer:** a worker keeps all its segments in memory, outside any budget, and serves them. They still go to the
  store.

An earlier draft passed each copy through a second store inside the worker, and polled with reads of full length. Both
would have counted against the idea, so we rewrote it before measuring.

The main job at 30 million orders, on 8 workers and one store, on a quiet machine of 32 AMD EPYC cores. Every run after
a cluster's first is shown. The figures marked * are from a busy Intel machine, where the first row took 8.93 and 9.09
s.

| | Seconds | CPU s | Seconds, store at 10 Gbit/s | CPU s |
|---|---|---|---|---|
| Wait, and read from the store | 4.03, 3.89, 4.15 | 105 | 9.04, 8.99 | 89 |
| Early | 3.97, 3.94, 3.94 | 107 | 8.79, 8.84 * | |
| Producer | 4.08, 4.00, 4.26 | 112 | 6.74, 6.60 | 98 |
| Producer and early | | | 6.30 | 98 |
| As adopted (fec1260, with other changes) | 4.49, 4.11, 4.01, 3.81 | 110 | 6.87, 6.57 | 100 |

**Starting early** gains 2 to 6%. A task uploads one segment while it fills the next, and other tasks use its core
meanwhile, so only the last uploads of a stage are exposed. The price would be the rule that everything else rests on: a
worker that died just after reporting would take with it rows that consumers had begun to read. Rejected.

**Reading from the producer** loses a little with a fast store, and wins 26% with a slow one. We had expected to reject
it, since it gives workers a port and a second way to read. That gain was too large.

## What was adopted

A copy is a cache of something durable, so it can be made, lost or ignored at any time.

- **Only when it pays.** An attempt keeps a segment if it has spent over half its life waiting for I/O, and has spooled
  4 MiB. In five runs with an unlimited store no worker kept any, though one did in the next seven. There is no setting.
  The two rows without a limit differ by noise: the same build took 3.59 s and 97 CPU s a minute later.
- **On disk, not in memory.** The prototype held 600 MB on each worker of 2 GiB. Unnamed files cost one more copy, but
  stay outside the memory ceiling, vanish with their process, and are sent with `sendfile` by the store's own code.
- **One short try.** A holder gets 0.5 s. After any failure it is left alone for up to 15 s.
- **Only first attempts read copies.** So a damaged copy costs one retry, and cannot fail a query whose originals are
  sound.
- **A random identity beside the address.** Whoever listens there later is refused, even with the same secret.
- **Cleaned up by heartbeat.** A worker names the stages that it holds, and is told which are over. No message can be
  missed for good. A lapsed lease drops them all.
- **Only up to 64 workers.** At 600, a consumer would ask 600 producers for about 100 kB each, over 360,000 connections,
  where 100 requests to the stores fetch the same. That limit is reasoned, not measured, and the target gains nothing
  here.

`tests/test_copies.py` kills and pauses a holder, and damages its copies, between the write and the read. On a
busy Intel machine with the store at 10 Gbit/s, the job took 6.79, 7.53 and 6.73 s without faults, and 7.08, 7.52 and
7.11 s with a worker killed and its copies lost.

## What is left

The scan now decides: 4.6 s, against 4.0 s for its Parquet to pass the link, so a smaller spool no longer helps here.
Its first tasks all start together and read before they write, so for a while the link carries traffic only one way.
