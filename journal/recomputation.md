# Computing lost outputs again

**Decision.** An output that has lost both copies is computed again. If the new output is not provably the same as the old, every stage
that depends on it starts over. A client gets no row until nothing that the row depends on can be lost with workers.

## The problem

Until [outputs stayed on workers](pushing-to-workers.md), nothing that had been read was ever computed again, so tasks were free to be
nondeterministic. They are: `random()`, a `LIMIT` without an order, and a partial aggregate that flushes when memory is short. If the reader of
partition 1 saw the old run and the reader of partition 2 sees the new one, rows are lost or doubled, and no checksum notices.

| Option | Verdict |
|---|---|
| Make every task deterministic | It would cost the adaptive operators, and one oversight is a wrong answer |
| Always restart every reader | Safe, but losing one scan task would throw away a nearly finished join |
| Trust the planner's word that a stage is reproducible | One oversight is again a wrong answer |
| **Compare, and restart unless equal** | Chosen |

Each manifest carries a fingerprint: one hash of the bytes, and one of each partition's row count. Equal bytes restart nothing. If the planner
says that the stage is reproducible and the counts agree too, only readers that took part of a partition restart, since the rows may be cut into
other segments. In every other case all readers do.

## The client

A row that was sent cannot be taken back. So the result is delivered only once it is complete or its inputs are in the store. A short query
finishes first and never uploads. A result that is too large to make ahead of its client uploads its inputs at once. After that only damage
in the store can call for different rows, and the query then fails with XX001.

## How we know

[The simulation](the-simulation.md) has machines, copies and uploads, and its attempts compute real rows, some of them differently each time. Its checker
adds those rows up at the client. It also requires that faults on one machine recompute nothing. `test_exchange.py` repeats the main cases with processes.

## Blaming a task

We used to infer that a task kills its workers from how many died under it. That convicted innocent tasks when workers were killed
without pause, and our own tests had to spare a task that had lost twelve. Now a worker catches the fatal signal, and reports which attempt's thread raised
it before it restarts. Two such reports fail the query, and a death without one counts for nothing. The price is a task that has its
worker killed from outside, which is now tried up to 1,000 times. The memory ceiling is there to prevent that.
