# Partial aggregates for every value of a column are charged to nobody

Broken promise. Fixed.

**How it showed.** With `--client-memory 128MiB`, the query for a third depot took the coordinator from 107 to 708 MiB.

**Cause.** Each scout was bounded, but the query kept the states of up to 16 of them until the last was back, while the cache evicted them.

**Fix.** The query takes its slice of each scout's states before it sends the next, and gives up once the states could not all fit the cache.
States of either kind are charged to the user before they are read, and those that enter a plan stay charged while the query runs.
If the user has no room, the query runs without reuse. That refusal is not remembered, since it says nothing about the aggregate.

Other scouts stay uncharged. They bring at most 256 KiB each, and a query without them could exceed `max_scanned_mib`.

**Cost.** A user who holds a third of `--client-memory` reuses no partial aggregates, and may lose a scout's work in each query.

**Test.** `tests/test_coordinator_memory.py::test_states_for_every_value_stay_within_the_clients_memory`.

**Found by** the outside test of reuse at a3f88f76.
