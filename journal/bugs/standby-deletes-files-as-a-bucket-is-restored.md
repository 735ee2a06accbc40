# A standby deletes a dropped table's files as they are restored

Lost data. Fixed.

**How it showed.** A table was dropped, the coordinator stopped as the manual said, and a backup copied into the bucket, `tables/` first.
The restore succeeded, and the table gave XX001.

**Cause.** There were two. The manual stopped only "the coordinator", which hands over to its standby. And a coordinator deletes whatever
appears in a dropped table's folder for an hour, since it takes that for the work of a stalled writer.

**Fix.** On a bucket, the names that were deleted for a drop are kept in `catalog/dropped/` while the folder is watched, and no name is deleted
twice. A coordinator that stops in good order first deletes the files of its latest drops and expiries, so that its standby has none left to delete.
The manual stops the standbys first, for a backup too, and copies `catalog/` first: every deletion confirms the root, so an old root stops it.

**What no code can do.** A coordinator that serves may drop, rewrite and expire. A copy that is taken or put back meanwhile can lack those files,
and nothing tells the coordinator of the copy. So the case that backed up under a serving standby was removed with the manual's sentence that it followed.

**Rejected.** Telling a restored file by its time: a late file is newer than the drop too, and S3 gives whole seconds. Keeping the names in the root: a table may have a million.

**Cost.** On a bucket, one `GET` and one `PUT` of 8 bytes a file for each drop, one listing every ten minutes, and one at a stop, which waits up to 2 s for deletions.
A repeated write that lands after its file was deleted now stays in the bucket.

**Test.** `tests/test_bucket_restores.py`: the first two.

**Found by** the outside test of restores that followed a3f88f76.
