# A job's submission does more, or less, than was asked

Lost data (t1a, t1b), and broken promises (t1c, t1d, and a Flight ticket that was redeemed twice). Fixed.

**How it showed.** `crossdock job submit --id x 'DELETE FROM t; INSERT ...'` ran the `DELETE` at each repeat and the `INSERT` once, which emptied the table.
`SET LOCAL search_path` before a job was ignored, so the job deleted another table's rows. Describing a portal of `SUBMIT JOB` submitted it, and so did each use of its Flight ticket.
A string that failed after a `SUBMIT JOB` did not say that the job went on.

**Cause.** Only HTTP checked what precedes a job. Both protocols took a statement that returns rows for one that changes nothing: they started it early or again, and sent none of its warnings.
Describing a `FETCH` started it too, which lost its cursor.

**Fix.** `submission`, which both ways call, allows only `SET` and `RESET`, and reads `SET LOCAL` as `SET`. `may_start_early` lists what a description may start.
Flight submits when it is asked for the ticket, which then only shows the job. Statements that return rows send their warnings.
Refusing `SUBMIT JOB` within a string was considered, but would break `SUBMIT JOB ...; WAIT FOR JOB ...`.

**Cost.** A described `FETCH` looks its cursor up twice.

**Test.** `tests/test_submissions.py`.

**Found by** the outside test of jobs and clients at a3f88f76.
