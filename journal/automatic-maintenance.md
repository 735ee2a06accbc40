# Automatic maintenance

## The problem

A day of small batches left a file for each, and a chart took 12.6 s instead of 0.06 s. `OPTIMIZE` mended that, but somebody had to run it, and it failed any transaction that changed the same files.

## Never failing a user

| Option | Against |
|---|---|
| First to commit wins, as for `OPTIMIZE` | A transaction would get 40001 with no rival that its author could know of |
| A transaction that finds its files compacted undoes the compaction | Someone may have changed the new files meanwhile |
| Wait while any transaction has read the table | Drivers leave such transactions open for hours |
| **Wait only for those that may replace files, and hide the commit from the rest** | A long `REPEATABLE READ` transaction that may write keeps it waiting |

A transaction claims its tables before it takes its snapshot, and maintenance looks at the claims as it changes the root. One of the two therefore sees the other.
`FOR UPDATE` and the checks of what was read compare a table's last write by a user, which its pointer remembers through maintenance.
Statements that stand alone need no claim, since they take the table's lock and are run again. A compaction takes that lock only to commit, unless the one before has lost.

Two clients that ran short `REPEATABLE READ` transactions back to back left no moment without a claim, and so stopped the maintenance of every table. That is a writer starving at a readers' lock, and has the usual cure.
A step that has lost once makes new transactions wait with their claims until it has committed. It first sees the open ones end within 5 s, since behind one that is left open for hours the others would wait for nothing.
Claiming only at a transaction's first change would need no waiting, but its snapshot may by then name files that are gone, and it would fail.

## Which files

Files are merged within three tiers of size, and count by the writes that made them. Counting files would have rewritten every bulk load.
In a simulation of 30,000 small writes, the table never has 110 files, and a byte is rewritten fewer than four times.

| | Without | With |
|---|--:|--:|
| Files after 900 batches into a table of 60 | 960 | 127 |
| Most files during 38,400 inserts in eleven minutes | 38,400 | 371 |

After those batches the chart took 1.1 times as long as before them.

The scheduler has no class below users' queries. A step waits for an idle core, and then has one user's share. Strict priority would starve it on the busy clusters that need it most.

## A mistake

At first its versions counted towards `keep_versions`. With two kept, a compaction after a `DELETE` expired the version before it, though no user had written again. They are now marked, and do not count.
