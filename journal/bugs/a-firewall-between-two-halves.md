# A firewall between two halves, and an old disk, lose a write

Lost data. Open.

A successor that has told exactly half of the listed workers takes a refused connection as the end of a process on the
other side. A firewall can fake that. If the stores then go back to before the takeover, the old coordinator is confirmed by its half,
and serves without the successor's writes.

To the successor this looks like a coordinator that was killed with half of the workers. There are two ways to close it, and each
makes a commoner fault need `crossdock recover`: the successor could need more than half, or a coordinator whose stores have restarted
could. The first was written, and narrowed for that reason. See [quorums](../quorums.md).

The test is in `tests/known_issues/test_outages.py`.
