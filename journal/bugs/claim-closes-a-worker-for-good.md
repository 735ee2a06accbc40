# A task that waits to run alone closes its worker for as long as any task there runs

Hang. Fixed.

**How it showed.** With one runaway and one query that had run out of memory, a third user's query never started, though four slots of five
were empty.

**Cause.** A claim had no deadline and never moved.

**Fix.** A claim moves to another worker that has room. After 10 s it preempts what is in its way, or if that is protected, opens the worker
again for 10 s. A task that has waited much longer takes over a claim.

**Cost.** Attempts of over 10 s may be preempted for a task that needs their memory.

**Test.** The script `claim_has_a_deadline`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
