# A store serves damaged bytes

Wrong answer. Fixed on our own stores.

**How it showed.** PyIceberg appended through our catalog, on two stores. One flipped bit in one copy changed a number in the answer. Other tools got any damaged file's bytes as they were.

**Cause.** The only checksums were inside the files that we wrote, and only our own reader looked at them.

**Fix.** A store computes a CRC-32 of each block of a table file as it arrives, and checks every block that it sends. They lie in an extended attribute, so the one rename and sync publish both.
A `HEAD` gives the length as written and a hash of the checksums, by which a repair knows that two stores were given the same file. Files without the attribute get it after the store's next start.

**A bug of the fix.** The outside test of disks at b99f07cc started a store on an unfinished copy without attributes. It gave checksums to a truncated file. A second `cp` wrote into that file,
the attribute stayed, and the sound file gave XX001. Now a file gets late checksums only if it ends as its format demands, so one of an unknown format gets none.
Dropping them when the file's time changes was rejected: a stray write would then be served. A file that had a flipped bit when it got them must still be deleted before it is copied again.
The test is `test_a_restore_that_was_cut_short_can_be_copied_again`.
The same test of disks got a wrong answer from such a flipped bit, though the other store's checksums differed.
Late checksums now say that they are late (t7e). A reader of another tool's file asks for them beside each read, and compares late or missing ones with the other store's. The original wins, and repairs the other. Two late copies that differ give XX001.
That costs a `HEAD` for each range of such a file, with several stores, and those ranges no longer share a request. While the other store is away, the copy is served as it is.
Refusing it then would stop reads of all older files of other tools in every outage after an upgrade, since all their checksums are late. A fix needs a mark that a late copy has been compared, and a sweep that sets it. That has not been built.
The first version still answered wrongly with two late copies, since the Parquet reader then tried each copy by itself.

What is left of t7d has no fix. A file that got late checksums while damaged and was then overwritten with the sound bytes looks just like one that got them while sound and was then damaged.
With one store and no checksum inside the file, serving the first means serving the second. `tests/known_issues/test_open_disks.py` has the case.

**Rejected.** A trailer would make the files on disk unreadable for Parquet tools and for earlier builds. A second file would double the inodes and the syncs, and could not be replaced together with the first.
Skipping the check for our own files would keep `sendfile`, but the coordinator reads for other tools and for copies by the same request.

**Not covered.** Copies that nobody reads, damage from before a file got its checksums, file systems without extended attributes, and other parties' buckets.

**Cost.** Table files are no longer sent by `sendfile`. Ten scans of a table of 322 MB took the store 0.69 s of CPU for each GB, against 0.37 s: one run each over loopback on a busy machine, a development build against the earlier release build.
A read is widened to blocks of 16 KiB, or to about a 768th of a file over 12 MiB. An HTTP `GET` reads its range twice, so that damage is an error and no broken connection. On ext4, all but small files take 4 KiB more.

**Test.** `tests/test_sound_copies.py`: the first five.

**Found by** the outside review of the known issues at a3f88f76.
