# A drill or a restore runs a job again that has already written outside

Lost data, and duplicated rows. Fixed.

**Who found it.** The outside test of backups at a3f88f76 (op1).

**How it showed.** A backup was taken while a job exported Monday's rows. A drill from it replaced Tuesday's file with them. With `APPEND`, a folder had every row twice.

**Cause.** The runner ran every job that the root called unended, whatever the root's origin.

**Fix.** A claim says whether it is from a backup: after `--restore-revision`, after an operator's `recover` of that very revision, or on a copied folder for which no original worker vouches.
The root keeps that epoch, and each job the epoch of its submission. Every write outside the cluster begins with a `Staging`, which refuses an older job.
A job whose receipt shows that it has landed still succeeds. Such a takeover also owes no `_SUCCESS` files.

"The root may be a backup", by which exports are settled, would not do as the sign: it holds at every start on S3. Nor would any `recover`, since `crossdock up` gives one at every start.

**Cost.** After a power cut that needed `recover`, those jobs fail though no backup is involved.

**A restore in place** (t5e, from the outside test of that fix). A bucket, a volume or a home that is put back, where no node remembers more, looks like a restart. Only the destination can tell.
So the ids of a job's files and snapshots begin with a hash of the job (`sources/job_traces.rs`). After a takeover that is not [unbroken](drill-worker-stops-the-live-coordinator.md), the job looks first, and fails if:

- the folder has such a file, other than of a try that the root knows to have failed;
- the single file is dated after the submission;
- the table has such a snapshot, or lacks any snapshot since the submission.

Failing every such job was rejected, since every failover on S3 is such a takeover. So was a marker that stays in the destination, which its owner would have to clear away.

That costs one listing or `HEAD`. A job that never landed also fails then, if someone else has written its file or expired those snapshots meanwhile.
A table of format version 1 has no sequence numbers, so its chain of parents must reach back to the submission.
Keys that may not list show nothing. Their job fails after a *cold* start, which no standby watched and no listed worker outlived, and goes on after any other.

**Left.** No trace shows if the files have been taken away. Every disk and the destination then hold the same bytes as after a power cut before the job ran, when it must go on.
Nor does one show if an earlier build ran the job, since its files and snapshots look like those of any other statement. In both cases it runs again.

**Test.** tests/test_jobs_in_backups.py.
