# A cancelled `COPY` can leave a file on a store

Broken promise. Fixed.

**How it showed.** After a run under load and faults, one file of a cancelled `COPY` was still on a store. No query read it. The run's
record was not kept, so the causes below were found by reading. Each was then staged, but which of them struck is not known.

**Cause.** The coordinator writes such a file on a blocking thread, which a cancel did not reach. It went on trying to upload for up to
two minutes. The sweeper watches an abandoned folder for late files, but 256 newer writes of any kind ended that watch, which under
load takes seconds. And a watch ended without a last look, so a file that had come since the previous one was missed too.

**Fix.** Giving up the write stops its thread. Commits crowd out only other commits. A folder is swept once more before it leaves the root.
[A file that comes later still](late-file-outlasts-the-watch.md) stays.

**Cost.** One more listing for each write. The root holds up to 256 abandoned or dropped folders beside the 256 committed ones.

**Test.** `tests/test_store_faults.py::test_a_cancelled_copy_stops_sending_its_file`, and in the catalog's tests
`many_commits_do_not_end_the_watch_over_an_abandoned_write` and `a_folder_is_swept_once_more_when_newer_ones_crowd_it_out`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
