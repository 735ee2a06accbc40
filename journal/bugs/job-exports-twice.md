# A job's export is done twice if the coordinator dies as it ends

Wrong answer. Fixed.

**Who found it.** The outside test of connectors at a3f88f76 (lk4).

**How it showed.** On S3, the coordinator was killed just after an export's `_published` marker. The job succeeded, and the folder had every row twice.

**Cause.** The successor kept the files, since the export was complete. But only a commit to another catalog left a receipt in its job, so the job ran again. An export to one file was likewise written again, over whatever had come since.

**Fix.** Every write outside leaves a receipt, and a job runs again only if that shows that it has not landed. For a folder, the job waits until the cleaner has decided for good
whether the files stay. For one file, it compares the file's size and date with those from before. If the destination no longer tells, the job fails and says so.

**Cost.** One `HEAD` for a job's export to one file. On S3, a job that died while it placed its files waits 15 s for its lease.

**A job succeeded before its `_SUCCESS` existed** (t5d, from the outside test of this fix). The successor left the mark to the cleaner, which waits for the lease. Without a crash, too, the job's end was committed before the mark.
Now the successor writes the mark itself, and the job ends with the commit after the mark.

**Test.** tests/test_jobs_once.py kills the coordinator after each step of each kind of job, on S3 and on one and two of our own stores.

## A single file that was taken away

It could not be told from one that never landed, and was written again. No marker tells the two apart, since a crash can fall between the marker and the copy.
Failing the job whenever the file is absent would fail jobs that never wrote.

**The first fix was undone.** In 3e1360e8 the coordinator sent the file as a multipart upload once the job was `committing`, and a successor waited for the cleaner to probe and abort that.
If the bucket refused a part, it refused the probe too, so the job hung and could not be cancelled (k7b).

**Fix.** The bucket copies the file into an upload while the job can still be cancelled (`storage/src/prepared_copy.rs`). The receipt has the upload and its part.
A later try that finds the destination unchanged completes that upload, and waits for nobody. If the upload is gone and so is the file, the job fails and says so.
A local file's hidden name is used up in the same way. The cleaner leaves both alone while a receipt names them. A cluster that knows that it started from a backup completes nothing.

**Cost.** Two more requests and one more commit. The file's ETag and the bucket's event are those of a multipart upload. A crash just after the upload is created leaves it open, without parts.
If a lifecycle rule aborts the upload during a long outage, the job fails where it used to run again.

**Left.** If the copy into the part fails, a plain copy is made as before, and a file that is then taken away is written again. The fix was run against SeaweedFS and moto, not against S3 itself.

**Test.** `tests/test_jobs_of_single_files.py`. `tests/known_issues/test_open_jobs.py` has what is left.
