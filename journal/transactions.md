# A transaction is a value, and commits share a write

**Decision.** A transaction holds what it did, and no locks. At commit that is applied to whichever version is current, and one
swap of [the root](the-catalog-root.md) makes all of it visible. Commits that arrive during a swap go together in the next.

## The problem

Each statement used to commit by itself, so dbt's swap of two names could be seen half done, and `ROLLBACK` undid nothing.
The same design had three costs:

- 1,000 rows from psycopg were 1,000 queries, files and versions. They left 423 MB.
- Every version's metadata listed all versions before it, and every manifest list all manifests. 2,500 inserts of one row took 2,532 MiB.
- All commits took turns, for several requests each. Sixteen writers to sixteen tables on S3 waited 5.2 s each.

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Lock each table until the commit, as PostgreSQL locks rows | An idle client stops a table's writers, and there are deadlocks to find |
| Write real metadata for each statement, and move the pointers at the end | Several requests for each statement, all wasted if anyone else commits to that table meanwhile |
| Keep a draft for each table: files added, files removed, changes of columns | Chosen |

One function applies a draft. It runs in memory when a transaction reads its own writes, and against the store at the commit,
so the two cannot disagree. It is also where a conflict shows: a file to remove has gone, or the columns have changed.
A savepoint is a copy of the value. A temporary table is a change that is never committed, so its folders stay open, and the
sweeper that already cleans up after a crash needed nothing new.

The price is that `READ COMMITTED` can fail with 40001 where PostgreSQL would wait. A statement that stands alone is run again,
and those that replace files take turns on each table so that they do not starve one another.

## What else changed

- **Rows from a client are written by the coordinator.** They are there already, and a query for each `INSERT` was the whole cost of
  `executemany`. They are gathered across the statements of a transaction.
- **Metadata is written under a lock for each table**, and only the root's swap is shared.
- **Small manifests are merged**, eight of about one size at a time, so an entry is rewritten only a few times.
- **Versions expire**, beyond the newest 100. Without that the list of versions alone stays quadratic. It is a change for anyone who
  relied on every version being kept, so tables that other tools created are left alone.

## The numbers

From [`benchmarks/writes.py`](../benchmarks/writes.py), with a development build, on a machine whose other work kept its load near 100.
The figures from before are from other runs, on a quieter machine.

| | Before | Now |
|---|---|---|
| `executemany` of 1,000 rows | 423 MB left | 0.31, 0.25, 0.19 s, and one file |
| `COPY FROM`, 3 million rows of 5 columns | refused | 0.98 to 1.12 million rows a second, in each of the three formats. One earlier run made 0.57 |
| 2,500 inserts of one row: bytes in the store | 2,532 MiB | 9.8 MiB |
| The same: time for each, first and last | 48 and 102 ms | 60 and 137 ms |
| 16 writers to 16 tables on S3, median | 5.2 s | 0.92 s, and 1.49 s at worst. One writer alone takes 0.77 s |

So the bytes no longer grow, but an insert has not become faster: each still writes metadata that lists over 100 versions.
