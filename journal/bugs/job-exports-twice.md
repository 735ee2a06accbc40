# A job's export is done twice if the coordinator dies as it ends

Wrong answer. Fixed.

**Who found it.** The outside test of connectors at a3f88f76 (lk4).

**How it showed.** On S3, the coordinator was killed just after an export's `_published` marker. The job succeeded, and the folder had every row twice.

**Cause.** The successor kept the files, since the export was complete. But only a commit to another catalog left a receipt in its job, so the job ran again. An export to one file was likewise written again, over whatever had come since.

**Fix.** Every write outside leaves a receipt, and a job runs again only if that shows that it has not landed. For a folder, the job waits until the cleaner has decided for good
whether the files stay. For one file, it compares the file's size and date with those from before. If the destination no longer tells, the job fails and says so.

**Cost.** One `HEAD` for a job's export to one file. On S3, a job that died while it placed its files waits 15 s for its lease.
A new file that was taken away before the successor looked cannot be told from one that never landed, and is written again.

No marker can tell the two apart on S3, since a crash can fall between the marker and the copy. Failing the job whenever the file is absent would fail jobs that never wrote.
A multipart copy whose id is in the receipt would tell, since the upload vanishes as the file appears. That has not been tried. It needs the right to list parts and a service that copies into a part, and it changes the file's ETag and the event that a bucket sends. `tests/known_issues/test_open_jobs.py` has the case.

**A job succeeded before its `_SUCCESS` existed** (t5d, from the outside test of this fix). The successor left the mark to the cleaner, which waits for the lease. Without a crash, too, the job's end was committed before the mark.
Now the successor writes the mark itself, and the job ends with the commit after the mark.

**Test.** tests/test_jobs_once.py kills the coordinator after each step of each kind of job, on S3 and on one and two of our own stores.

**A fix for single files was undone.** In 3e1360e8 the coordinator delivered the file by a multipart upload, whose absence proved the delivery. If the bucket refused a part, the job hung and could not be cancelled (k7b).
