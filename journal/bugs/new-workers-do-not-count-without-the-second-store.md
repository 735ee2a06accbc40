# While the second store is away, replacing most workers stops reads

A broken promise. Open.

**How it showed.** The second store was down, and two of three workers were replaced one by one. No read or login was served in the 90 s
that were watched. a7173281 answered at once. `crossdock recover` did not help, since it waits for every store.

**Cause.** Without the second store, a coordinator confirms its epoch with half of the worker processes that the root lists. Changing
that list is a commit, which needs the second store. So a new or restarted worker does not count.

**Why it is open.** If unlisted workers counted, a replaced coordinator could gather workers that its successor has never heard of,
and give stale answers. See [quorums](../quorums.md). The error says to start that store, which ends the wait.

**Test.** `tests/known_issues/test_outages.py::test_reads_go_on_without_the_second_store_after_most_workers_are_replaced`

**Found by** a check of the promises after the change to quorums.
