# One clock

## The problem

A coordinator had five kinds of "now", and a vote among its workers to choose between them. A dozen places read the machine's clock directly.

- A jump ahead moved a job's `now()`, so its `DELETE` took fresh rows (m1a). A jump of 8 days forgot job ids, and a repeated submission committed twice (m1b).
- A step back of under a minute counted as agreement, and dated a version before a read that had missed it (m1d).
- A store and a worker on one wrong machine outvoted a right coordinator (k3d). A tie expired tokens (m3e). System views disagreed with `now()` (k3e). Tokens kept a wrong start's date (k4b).

## Options

| Option | Verdict |
|---|---|
| Mend the vote | No. Nodes that share a machine share its clock, so votes are not independent. Each fix had brought a regression |
| The store's time alone | No. One wrong store would expire every token and version, and its `Date` has whole seconds |
| Elapsed time since the cluster was founded | No. One wrong start would be kept for ever, and a suspended machine would fall behind |
| **Read the time at takeover, and add elapsed time** | Yes |

## The rule

`storage/src/clock.rs` holds it, and Clippy forbids the other ways to read the time.

- A takeover starts from the later of the machine's clock and the first store's `Date`. If they differ by a minute or more, the coordinator waits and logs both.
- It moves on to the root's date and to its predecessor's time, unless those are a minute or more ahead. So a restart ends a time that was wrong.
- A standby that has seen its predecessor's time in the lease continues that, and does not wait. Any other waits before it takes the lease, or it would keep out a standby whose clock is right.
- The clock follows a jump only forwards, and only as far as both the machine and the store have come.
- Things are deleted for their age only by `earliest()`, which follows no jump. Job ids are now among them.

The `iceberg` crate dates changes by the machine's clock, and another tool dates its snapshots by its own. Both were let through when under a minute ahead.
The next versions inherited such a date, so `FOR TIMESTAMP AS OF now()` missed them. Now every change gets the coordinator's date.

## What it costs

- A coordinator does not start beside a wrong clock.
- If both clocks jump ahead and come back, the coordinator stays ahead until it restarts. Going back would misdate versions.
- A `time with time zone` that names a place takes that place's present offset from the clock of the node that computes it. Only the season matters there.

The tests are in `tests/test_clocks.py`.

## The offset of a `timetz`

A time without an offset gets the one that its zone has today. The kernel read its machine's clock for that, so two workers could disagree within one query (ck1).
The date now travels in the type's zone, as in `Europe/Berlin@20828`, for the one cast that reads the value. `AT TIME ZONE` gets `now()` as an argument.
A function with a second argument was the first idea, but it would not reach inside arrays and structs, nor the scans of text files. Where no statement gives a date, a value that needs one fails.
Such a plan counts as having read the clock, so the plan cache no longer expires everything each quarter of an hour.

## Changes of columns that have no date

Iceberg dates snapshots, and not schemas. We date our own changes in a property, but another catalog and the first builds did not, so `FOR TIMESTAMP AS OF` gave the snapshot's columns after they had changed (kn25).
Now the columns that are last known before the time are compared with the next evidence after it: a dated change, which records the schema that it replaced, a snapshot, or the present.
If they differ, the log of metadata files decides. With no commit in between, the earlier columns hold, and after the last commit, the present ones. Any other time is refused, with a hint.
Reading the old metadata file would answer more, but catalogs delete those. A change that was made and undone between two snapshots leaves no evidence in the schemas' ids, and is still missed.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

| What happens | Queries in flight | If it does not pass |
|---|---|---|
| **A node's clock** is wrong, or jumps | A coordinator reads the time as it takes over, and then follows only a jump ahead that the first store's clock makes too. It does not start while the two differ by a minute, and logs both. A standby continues its predecessor's time. S3 refuses a node that is 15 minutes off, which then counts as cut off from it | |
