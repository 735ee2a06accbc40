# After a lost connection, a write that looked unsaved landed later

Lost data. Fixed.

**How it showed.** A client gave up on a `DROP TABLE` while the store stalled, looked, and found the table. Someone else's next commit then
dropped it. With an `INSERT`, looking and repeating made two rows.

**Cause.** A group of commits was written by whichever member got the queue first. If that future was dropped, the group waited for the next
commit, which also sent it again as if for the first time. Reads knew nothing of it, nor of a commit that had ended in doubt.

**Fix.** One task writes every group, so no write is cut short or sent again. A commit whose author has left, or whose outcome is unknown,
is settled before the next snapshot: by waiting for it, or by an empty commit that finds it or shuts it out. A hang-up is now noticed during
the commit at `Sync` and after `COPY` too.

**Cost.** While a visible change is in doubt and the store takes no write, reads of the catalog wait and then fail. The cluster's state in
`system` can still be read.

**Test.** `tests/test_commits_in_doubt.py::test_a_look_after_a_hang_up_waits_for_the_commit`

**Found by** the outside review of 5eb2023.
