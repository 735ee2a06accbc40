# A replaced coordinator serves users who have been dropped

Security hole. Partly fixed.

**How it showed.** While it could not reach the first store, a dropped reader downloaded tables' files from the second, and a dropped
administrator logged in and read everyone's SQL.

**Cause.** Neither the files' routes nor logins asked whether the epoch was current.

**Fix.** Files are served only after that check. A login asks too, and waits for the answer if the workers have left, as they do for a
successor. If they have stayed, it goes ahead after a second, because a coordinator cannot tell that from an outage of the store, in
which the cluster must be watched and queries cancelled. Such a session gets nothing from the catalog, and after 10 s of silence no
text or plan of another user's statement. It can still list the workers, and an administrator's can cancel queries.

**Cost.** A login, and each HTTP request with a password, reads the root. During an outage of the first store, administrators do not
see others' SQL.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_answers_nothing_from_its_catalog`, and the two tests after it.
What is left is in `tests/known_issues/test_disks.py`.
