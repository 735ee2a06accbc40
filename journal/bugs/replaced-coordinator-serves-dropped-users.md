# A replaced coordinator serves users who have been dropped

Security hole. Partly fixed.

**How it showed.** While it could not reach the first store, a dropped reader downloaded tables' files from the second, and a dropped
administrator logged in and read everyone's SQL.

**Cause.** Neither the files' routes nor logins asked whether the epoch was current.

**Fix.** Files are served only after that check. A login asks too, and waits for the answer if the workers have left, as they do for a
successor. If they have stayed, it goes ahead after a second, because a coordinator cannot tell that from an outage of the store, in
which the cluster must be watched and queries cancelled. Such a session gets nothing from the catalog, and after 10 s of silence no
text or plan of another user's statement. It can still list the workers, and an administrator's can cancel queries.

That left it open for as long as the cut lasted. So the root now lists where the latest eight coordinators listened, and a successor keeps calling each until
it has heard. It begins 1.5 s before its first commit. The old one then lets nobody in, and answers no statement, until the store has spoken, and exits if that takes 5 s. At first it
exited at once, but then a coordinator that was tried out on a copy of the stores deposed the original. A login no longer counts a pause of the coordinator's own as
the store's silence, and `current_schema()` waits like any look at the catalog. Tokens, which were never checked, now wait for the same check as passwords unless one is recent.

A dropped administrator could still read others' statements for 10 s, and through `pg_stat_activity` for good. Both now hide them from the moment that any login goes ahead unconfirmed.

**What cannot be fixed.** The login itself, at a coordinator that is cut off from the store and from its successor, together with a worker. It sees exactly what it would see if the
store were down and nobody had replaced it. Then logins must succeed, since a query from a new connection is promised to wait for the store, and `CANCEL QUERY` to work.
A lease on logins does not help: it would have to last for the 2 minutes that queries wait for a store, and the successor would have to hold back every `DROP USER` and new password
for as long after each failover. Without a worker, the same goes for [a user who has a query to cancel](isolated-coordinator-takes-no-cancel-by-statement.md).
What a dropped user gains is a list of the workers, their own statements, and for an administrator a list of sessions and of queries that can never end well.

**Cost.** A login, and each HTTP request with a password, reads the root. During an outage of the first store, administrators do not
see others' SQL, and each login or token takes 0.3 s. The root and the workers' protocol have a new member each. A coordinator calls a predecessor that never answers every 2 s.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_answers_nothing_from_its_catalog`, and the tests after it.
What is left is in `tests/known_issues/test_disks.py`.
