# `REPEATABLE READ` misses a change that leaves no date

Wrong answer (kn13). Fixed by [refusing such reads](../unproven-input.md), which replaced what this page describes.

**How it showed.** An object was deleted after a transaction's first statement. A later statement read the folder without it.

**Cause.** Such a read went only by dates. A deletion, a rename and the end of a multipart upload leave none.

**Fix.** The coordinator remembers hashes of the names in each listing, and the UUID under each attached name. When a look shows a change
without a date, late reads of all older snapshots fail with 40001. Their retries succeed.

**What is left.** It cannot miss what it never saw: the state of a place before its first look, or an object that came and went between two.
[No reader can](../one-state-of-a-folder.md#what-no-reader-can-detect), unless it refuses every late read. Doing so, and pinning the name
at the start of the retry, was rejected: a report over n folders would fail n times before it ran, though nothing had changed.

**Cost.** About 32 MB. A change from before the transaction also fails it once, if no query has noticed it yet.

**Test.** `tests/test_repeatable_sources.py`.

**Found by** the project's own tests, as a known issue at a3f88f76.

**Found later** by the outside test of fixes at e8ceb65e: a look at `events` told nothing about `events/day=1`, since each listing was compared only with its like (t4g).
Each folder's own files are now remembered too, from whatever listing. So the same memory holds half as many names, or fewer if folders are small.
So are the subfolders that lead to each file, up to the bucket, and a listing from above misses one that has vanished whole. Only folders that were seen to hold a file
are remembered, since some services list empty ones at one level and not at all levels. See `test_a_deleted_object_is_noticed_under_another_url` and `test_a_folder_that_vanishes_is_noticed_from_above`.

**Found later still** by the outside test of 3ed992f0: a file that had been read by its full name was not missed, since only listings were remembered (f2f).
Such a file and the folders above it now are too. A folder that keeps its subfolders and loses all its own files had the same gap.
See `test_a_listing_misses_a_file_that_was_read_by_itself`.
