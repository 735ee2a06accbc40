# A replaced coordinator serves users who have been dropped

Security hole. Fixed.

**How it showed.** While it could not reach the first store, a dropped reader downloaded tables' files from the second, and a dropped
administrator logged in and read everyone's SQL.

**Cause.** Neither the files' routes nor logins asked whether the epoch was current.

**Fix.** Files are served, and logins answered, only after a check of the epoch that began after they arrived. A successor also tells its predecessors, which then exit unless the stores refute it within 5 s.
At first they exited at once, but then a coordinator that was tried out on a copy of the stores deposed the original.

Earlier fixes let a login go ahead after a second of silence, so that queries could be cancelled during an outage. They limited that by the number of workers, by time, and to users with a query to cancel.
A coordinator that nobody could tell still let a dropped user in. See [quorums](../quorums.md).

**Cost.** Logins wait while the first store is away, but for a user who has a query in flight there. Connections and tokens from before can still watch and cancel queries, without other users' SQL.

**Test.** `tests/test_replaced_coordinator.py::test_a_replaced_coordinator_that_its_successor_cannot_tell_lets_in_no_dropped_user`, and the tests around it.

**Found by** the outside review of 5eb2023.
