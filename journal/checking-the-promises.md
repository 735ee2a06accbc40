# Checking the promises

**Decision.** Clients only write down what they sent and got. Observers write down what the kernel and the disks say. A
separate judge reads that record. And a successor commits nothing for its first 1.5 s.

## The problem

The first test of faults under load (`test_faults_under_load.py`, removed) ran one fault at a time, spoke only PostgreSQL's
protocol, and looked for stray tasks only at the end. It passed. It could not run against other machines either, since its
clients, its faults and its assertions were one object.

## Choices

- **Real packet loss, not a relay.** A relay's kernel goes on acknowledging, and it cannot tell which worker is talking to
  a store. Each node has a network namespace instead. The price is that the test is skipped without `ip` and `nft`.
- **Threads are named after their queries.** Under load some thread is always busy, so "idle within 5 s" can be checked
  only at the end. `system.tasks` would be the system vouching for itself. With names, the kernel says whose thread is
  still there, for every query.
- **Writes describe themselves.** Write W of size N adds the rows (W, 0) to (W, N - 1). One `GROUP BY` then shows which
  writes a version holds, and whether each is whole and there once. No search for a legal order is needed: versions
  must simply contain each other.

## What it found

| Finding | Seen in | What changed |
|---|---|---|
| A replaced coordinator listed tables without one that its successor had acknowledged | 5 of the first 5 seeds | See below |
| Its queries failed with "the object is missing", XX001, because the successor had swept their files | 4 of those 5 | It asks whether it was replaced before it reports damage |
| Writes failed after a store had been away for 15 s, though queries waited 2 minutes | The first run with outages of up to 45 s | The coordinator's storage client has the longer patience. Its own retry loops went |
| A coordinator that woke after 16 s hung up on a client that was logging in | The second such run | The time allowed is counted a second at a time |
| After the coordinator's machine lost power, 12 statements never ended | The first run on separate machines | No server can mend that. Our shell sets a keepalive, the docs tell others to, and so do the check's clients |
| So did 4 statements over Flight SQL, whose driver has no such option | The second run there | Its sockets follow `net.ipv4.tcp_keepalive_time`, as the docs now say |
| A load failed as "may have been saved" after 8 s of a one-way cut, because an abandoned commit had moved the root | The second run there | A root that has moved proves that the write cannot land, so it is made again |

No run had a wrong row, a lost write or a worker over its budget.

## The replaced coordinator

Commits were fenced, but reads come from memory. A query asked the store only if the last answer was 1.5 s old, and
queries of the catalog alone never asked.

- **Ask the store for every statement.** Exact, but it puts a round trip before each short query, and 300 of them in a burst. Not built.
- **Make the 1.5 s a lease.** Everything that reads the catalog checks it, and a successor waits it out before its first
  commit. Queries pay nothing. Only a write in the first 1.5 s after a restart waits. Chosen.

## Can it fail?

Four defects were planted in the engine, one at a time, and one round was run with each.

| Defect | Breaches reported |
|---|---|
| A worker obeys a stop 7 s late, for one query in five | 1 |
| One write in ten is acknowledged and not committed | 60 |
| A row is dropped from large batches, for one query in three | 4 |
| Dropped tables are not swept | 1 |

The first was a narrow catch. Most tasks end by themselves within 5 s, so only the endless queries can show it.
