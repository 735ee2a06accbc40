# A job that rebuilt a table from a version repeated its work in vain

Wasted work (m1k). Fixed for `CREATE OR REPLACE TABLE` and `INSERT OVERWRITE`.

**How it showed.** `SUBMIT JOB AS CREATE OR REPLACE TABLE t AS SELECT ... FROM t FOR TIMESTAMP AS OF now()`, and one insert meanwhile. The query ran up to 100 times before the job failed with 40001.

**Cause.** A plain statement takes a new time when it starts over. A job keeps that of its submission, so the write was concurrent with every try.

**Fix.** The job fails with 40001 after the first try that knows of such a write, which is at the latest its second. The hint says to send it anew.
A new `now()` would break the promise that it is the time of the submission. Moving only the start of the transaction would lose the write.

**What is left.** From reading the code, a `DELETE` or `MERGE` that discards the rows of such a write is still repeated. Its conflict is not told from one that a retry can win.

**Test.** `tests/test_jobs_that_rebuild.py`. It shows the failure only for `CREATE OR REPLACE`, since an overwrite keeps a row that is appended after its read.

**Found by** the outside test of the core at 8ec91400.
