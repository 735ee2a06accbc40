# A firewall between two halves, and an old disk, lose a write

Lost data. Fixed.

A successor that had told exactly half of the listed workers took a refused connection as the end of a process on the
other side. A firewall can fake that. If the stores then went back to before the takeover, the old coordinator was confirmed by its half,
and served without the successor's writes.

To the successor this looks like a coordinator that was killed with half of the workers. To the old coordinator it looks like half of
the workers going during a restart of the stores. Both sides cannot go on, so one of those two faults must wait.

| Option | Verdict |
|---|---|
| A coordinator whose stores have restarted needs more than half | Reads would stop on half of the workers, against the promise |
| One listed worker breaks ties | The same, in half of such cases |
| The old coordinator needs refusals too | The staged case gives it true ones |
| **The successor needs answers from more than half** | Chosen. Only writes wait, only on our own stores, and only until one of those processes restarts |

A test demanded that a standby write at once after exactly half had been killed, and another that killing a paused worker end the wait. No safe
system can do either, so they now demand reads at once, and writes after a restart. The tests are in `tests/test_replaced_coordinator.py`. See [quorums](../quorums.md).
