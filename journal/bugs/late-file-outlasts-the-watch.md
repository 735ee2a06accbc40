# A file that reaches the store very late stays until its table is dropped

Broken promise. Open.

**How it showed.** It was found by reading, and staged: a file that appears in a committed write's folder after 300 more commits stays.
It takes space, and is never read.

**Cause.** The sweeper watches a write's folder for an hour, or until 128 to 256 newer ones crowd it out of the root. A paused worker,
or a request that the network holds up, can be later than that.

**Fix.** None has been tried. Watching from memory alone is not safe, since only the root keeps another tool's commit from taking in
a file that is about to be deleted. It needs a rare comparison of whole tables with their manifests.

**Test.** `tests/known_issues/test_disks.py::test_a_late_file_of_a_committed_write_is_deleted_after_many_other_commits`.
