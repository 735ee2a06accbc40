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

One worker was then enough to keep such logins going, for as long as the cut lasted. Now they need half of the workers, and end after the 2 minutes for which queries wait for a store.
From then on, or with fewer workers, only [a user who has a query to cancel](isolated-coordinator-takes-no-cancel-by-statement.md) is let in.

**What cannot be fixed.** A login in those 2 minutes, at a coordinator that is cut off with half of the workers from the store and from its successor. Take two runs. In the first, the store is down for a minute, half of the workers have died,
and a user logs in after 30 s. In the second, the coordinator is cut off, a standby takes over with the other half, and that user is dropped after 10 s and then tries the same login. The old coordinator sees the same in both.
In the first the login must succeed: `CANCEL QUERY` is promised to work, and a query to wait for the store, whereas a client with the documented `connect_timeout=3` fails if its login waits.
In the second the `DROP USER` must be acknowledged, since a standby is promised to take writes within seconds of a coordinator that has gone silent. Holding back that answer for 2 minutes would not shorten the user's access by a second.
What a dropped user gains is a list of the workers, their own statements, and for an administrator a list of sessions and of queries that can never end well.

**Cost.** A login, and each HTTP request with a password, reads the root. During an outage of the first store, administrators do not
see others' SQL, and each login or token takes 0.3 s. After 2 minutes of it, or with most workers gone, nobody can log in just to watch. The root and the workers' protocol have a new member each. A coordinator calls a predecessor that never answers every 2 s.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_answers_nothing_from_its_catalog`, and the tests after it.
What is left is in `tests/known_issues/test_disks.py`.

**Found by** the outside review of 5eb2023.
