# Revisions decide what is concurrent

## The problem

A user who repairs a table from one of its versions may mean to give up the writes that followed that version. They cannot mean to give up a write that came after their `BEGIN`.

Such writes were found by their dates, and their rows by files' sequence numbers. Each fix uncovered another case:

- An `UPDATE` or `MERGE` from a version overwrote a later update, and a refill brought back deleted rows (n1c).
- A commit is dated before it lands, so one that was under way at `BEGIN` looked earlier (m1c). So did one after a step back of the clock (m1d).
- A job keeps its time, so it met the same conflict at every try, and repeated its work in vain (m1k).

## Options

| Option | Verdict |
|---|---|
| Track more kinds of rows and writes | No. A deletion leaves no file to track, and dates stay a guess |
| Conflict with every write after the version | No. No version could be put back |
| **Conflict with every write after `BEGIN`, by the root's revision** | Yes. It is recorded already, and no clock enters |

## The rule

A transaction that reads a version of a table, and changes that table, fails with 40001 if another has changed it since `BEGIN`.
`catalog/src/transactions/version_reads.rs` checks that at each such read and change. It knows tables by their UUIDs, so views and second attachments count. Automatic maintenance is no change, but `OPTIMIZE` is.

- **A lone statement** that conflicts starts again. It then holds its table's turn while it takes a new revision, a new `now()` and its snapshot, so it gets through on a busy table.
- **A job or a resumed query** stores its revision. No further try could succeed, so it fails at once. A job that an earlier build accepted has revision 0, and fails if it changes a table from that table's version.
- **An attached table** has no revision. Reading its version and changing it is refused with 0A000, unless one statement does both, stands alone, and names the version without a time.

## What it costs

A block can no longer repair the old rows of a table that others append to. That takes one statement, or a pause of the writers.

The tests are in `tests/test_rebuilds_from_versions.py` and `tests/test_jobs_that_rebuild.py`.
