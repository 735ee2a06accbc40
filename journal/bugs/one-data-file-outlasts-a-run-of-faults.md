# A replaced coordinator's last file is never deleted

Broken promise. Fixed.

**How it showed.** Now and then, after two rounds of faults, each store held one data file too many. No row was lost or wrong.

**Cause.** A paused coordinator woke after it had been replaced, and finished a file in a folder that its successor had abandoned. The root has room for 256 such folders, and the oldest are crowded out.
But a successor gave all the folders that it found the same age, so it crowded them out by path, the newest among them. It watched those from memory, and lost that when it restarted 6 s later.
One round of faults does not fill the root, so only runs that needed a second could fail.

**Fix.** The folders that were closed before the takeover are crowded out first. After two takeovers in a row their order is again unknown, which belongs to [what is still open](late-file-outlasts-the-watch.md).

**Cost.** The coordinator remembers some hundred paths.

**Wrong guesses.** Deletion on proof, spare copies, and a closing coordinator that cleans nothing. The order by path is older than all of these. Nothing could be told until a failed run kept the stores' folders, as each now does.
Another guess turned out to be a bug of its own, and is open: once a write's manifest has expired, a new coordinator deletes nothing in that write's folder. `tests/known_issues/test_disks.py` shows it.

**Test.** `tests/test_store_faults.py::test_the_folders_that_a_predecessor_left_open_are_not_crowded_out_by_older_ones`.

**Found by** `tests/test_promises.py::test_no_fault_breaks_a_promise`.
