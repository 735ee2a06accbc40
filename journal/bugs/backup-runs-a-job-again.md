# A drill or a restore runs a job again that has already written outside

Lost data, and duplicated rows. Fixed.

**Who found it.** The outside test of backups at a3f88f76 (op1).

**How it showed.** A backup was taken while a job exported Monday's rows. A drill from it replaced Tuesday's file with them. With `APPEND`, a folder had every row twice.

**Cause.** The runner ran every job that the root called unended, whatever the root's origin.

**Fix.** A claim says whether it is from a backup: after `--restore-revision`, after an operator's `recover` of that very revision, or on a copied folder for which no original worker vouches.
The root keeps that epoch, and each job the epoch of its submission. Every write outside the cluster begins with a `Staging`, which refuses an older job.
A job whose receipt shows that it has landed still succeeds. Such a takeover also owes no `_SUCCESS` files.

"The root may be a backup", by which exports are settled, would not do as the sign: it holds at every start on S3. Nor would any `recover`, since `crossdock up` gives one at every start.

**Cost.** After a power cut that needed `recover`, those jobs fail though no backup is involved. A bucket or a whole volume that is put back, where no node remembers more
and nobody runs `recover`, looks like a failover, and its jobs run.

**Test.** tests/test_jobs_in_backups.py.
