# The promises that were weakened between 5eb2023 and a3f88f76

An outside review found 36 places where the documents promised less than before. Each is restored, is the price of a fix, is deliberate, or is still a bug.
The ids are the review's. Those with B or U are the customer's own.

## Restored

| Id | What had been given up | What restored it |
|---|---|---|
| U2, U3, D22 | A commit needed no witness while no worker was connected, and a bucket that was put back was served | [Every commit has a witness](bugs/commit-without-a-connected-worker-has-no-witness.md). Left: [some starts on a bucket](bugs/bucket-that-is-put-back-is-served-at-once.md), and a wrong `init` or `recover` |
| D21, D28 | Another engine's write went with an attached table that we dropped | The fix of kn6. Spark's `MERGE` checks its own conflicts, so kn12 is not ours to fix |
| D9, B2 | False statistics made a filter miss rows | [They are not trusted](bugs/false-statistics-make-a-filter-miss-rows.md). Left: a file's false partition |
| D63 | The coordinator grew with each commit | [True charges](bugs/text-bounds-keep-whole-blocks.md), and [deletions reach the caches](bugs/caches-keep-the-metadata-of-deleted-files.md) |
| D42 | Some statements gave up on a bucket after 4 s | [They wait](bugs/statements-give-up-on-an-absent-bucket.md) |
| D73 | A secret in a plain string entered the trail | No literal is kept. Left: [names and bare comments](bugs/comments-and-quoted-names-last.md) |
| D58, D21 | Erased rows stayed in files and in an absent worker's cache | The fixes of kn29 |

## The price of a fix

| Id | What is weaker | What it buys |
|---|---|---|
| D16, D24, D52 | After all root stores restart, a start waits for every listed worker | [An old disk is not served](waits-that-safety-needs.md) |
| D50, D88 | A successor's writes wait for over half of the workers | [A replaced coordinator answers nothing stale](waits-that-safety-needs.md) |
| D44, B4, U1 | Commits wait for the second store | A commit survives the loss of the first store's disk. The stops that follow are bugs: kn46 to kn48 |
| U2, D42 | Statements in flight fail when a store returns old or empty | The coordinator decides afresh which store is right. Doing that without a restart is open, as kn61 |
| D25 | A backup stops the coordinator first, and new machines need `recover` | A backup cannot be told from an old disk, so an operator must say which it is |
| D56, B6 | The cancel of a write waits to be recorded | A successor does not resume a write that was cancelled. A commit that the store was asked for, and rows in the client's kernel, cannot be called back |
| D70, D56 | Logins, and cancels of others' queries, wait for the first store | A dropped administrator cannot act through a replaced coordinator |
| D48 | A replaced coordinator has no bound of 1.5 s | No clock is trusted. It answers nothing that its successor has changed, at any time |
| D52, D85 | The coordinator restarts after 32 abandoned steps | One statement cannot take all of its memory. Doing without the restart is open, as kn36 |
| D8, D14, D83 | A time is refused if the next version's date is in the future | It would otherwise pick a wrong version. Metadata names at most 128 versions so that a commit's cost is bounded |
| D74 | The trail has no values, and drops what passes 64 MiB in an outage | Erased values do not outlast their rows, and an outage does not exhaust memory. The loss is open, as kn9 |

## Deliberate

| Id | What differs | Why |
|---|---|---|
| D59, B12 | A successor keeps long queries' work for 45 s | [They can go on](surviving-the-coordinator.md). It is still cleared within the promised 60 s |
| D60 | Workers keep copies for 45 s after their lease lapses | The same. The two pages that disagreed now agree |
| D56 | A dropped connection does not end a job | That is what a job is for. Other statements still end |
| B11, D36 | A calm query's output stays on two machines, and not in the store | [Saving by risk](saving-by-risk.md). The loss of one machine recomputes nothing that a reader still needs |
| D18, D19 | Appends that wait together share a version | [Shared commits](shared-commits.md). Each is still all or nothing |
| D29 | A transaction changes one attached table, and `CREATE` and `RENAME` there commit by themselves | Not every catalog has a commit of several tables. See [the rule](blocks-destroy-nothing.md) |
| D20 | There, `executemany` takes one row | It is refused, where it could not be all or nothing |
| D64 | A user with fewer than four queries passes a full queue | One user's flood locks nobody else out |
| D84 | `expire_versions` in a block waits for its commit | Expiry cannot be rolled back, and the block's own version must exist first |
| D70, D71 | Shared results and times give hints | [What stays of the hints](what-stays-of-sharing-and-waiting.md) |

## Still bugs

[The list](open-bugs.md) has the state of each.

| Id | What is weaker | Bugs |
|---|---|---|
| D30 | `REPEATABLE READ` of a folder that is first read late | kn13 |
| D58, D27 | Some faults leave files | kn39, kn40 |
| D54, B13 | A long task starts over beside endless ones | kn51 |
| D78 | Flight rounds quotients, and its JDBC driver alters times | kn19 |
| D77, B2 | A stored quotient has 16 places. The functions named `approx_` are estimates on purpose | kn8 |
| D77 | A row past a `LIMIT` can fail a query | kn55 |
| D81, D49 | The upgrade can fail some views | kn57 |
| D79 | `pg_depend` lists no view | kn18 |
