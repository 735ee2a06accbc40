# Changing rows rewrites files, and evaluates the statement once

**Decision.** `UPDATE`, `DELETE` and `MERGE` copy the files that they touch. A first query writes what is to change into scratch
files. A second reads the touched files with those as their position deletes, and adds the new rows.

## The problem

Files never change, any attempt may run twice, and a statement may call `random()`. The result must still be what one evaluation
gives, must touch only the files concerned, and must be a version that other Iceberg tools read.

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Commit delete files, and merge on every read | The cheapest write. But every later query pays until someone compacts, and reading is what this engine is for |
| Find the touched files with one query, then run the statement again over them | The source is computed twice. If it is volatile, or has a `LIMIT` without an order, the two disagree and rows are lost |
| Keep the changes, and anti-join the touched files with them | Right, but it sends every untouched row of those files through a join, and perhaps an exchange |
| Keep the changes in the shape of position deletes | Chosen. The scan can already skip such rows, so the copy needs no join |

The scheduler, the workers and the operators know nothing of this. The scan gained two columns, a row's file and position.
Both queries are ordinary writes, which were already exact under retries. A `MERGE` has a third between them, which
looks for a row that changes twice. A `DELETE` drops a file unread if its bounds show that all its rows match.

## Conflicts

Two writers conflict if both remove the same file, which covers compaction too. That is not enough for `MERGE`: two that insert
the same new key remove nothing, and both would land. So a `MERGE` that inserts is marked in its version, and two marked
writes of a table conflict. Plain appends never do.

## The numbers

One day's 36,530 events, merged into 13 million by [`benchmarks/writes.py`](../benchmarks/writes.py). It was a development build
with four workers of two cores, on a machine whose other work kept its load near 100.

| The day's events | Seconds |
|---|---|
| are all there already, and are updated | 2.04, 1.60, 1.14 |
| are all new | 1.00, 0.99, 1.70 |

The cost follows the bytes of the touched files, not the number of changed rows. Corrections that are scattered over a large
table copy all of it, and that is where delete files would win.

## How it is checked

[`tests/fuzz/changes.py`](../tests/fuzz/changes.py) runs random histories of these statements here and on PostgreSQL, and compares
counts, errors and tables. It found that a `DISTINCT ON` which we add for `UPDATE ... FROM` gave literals their types too early.
In [the check of the promises](checking-the-promises.md), clients move money between tables by `UPDATE` and `MERGE` while others
compact them and nodes die. Every read must show the same total.
