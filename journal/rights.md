# Rights, and a record of their use

**Decision.** Rights are kept in the catalog's root, and the catalog's transaction checks them. A view lends its owner's rights from behind a barrier.
The audit trail is plain Parquet files that need no commit.

## Where rights are checked

SQL, Flight, loads and the Iceberg endpoint all change tables. A check in each would be forgotten in the next one to be written. So a transaction has an actor,
and refuses what the actor may not do. The session adds only what the catalog cannot tell, such as an `UPDATE` from a `DELETE`.

Reads are judged in pairs of a view and a table, when tables are pinned, and the binder refuses any pair that it has not been given. A list of
forbidden tables would have been simpler, but it fails open, and it is wrong for a query that reads one table both through a view and directly.

Unlike PostgreSQL's, a right on a schema holds for the tables in it, later ones too. That does away with `USAGE` and with default privileges.

## What a view could leak

The optimiser moves `WHERE note::int = 1` below a view's own join, and the error then quotes a hidden row. PostgreSQL leaves the cure to whoever makes the view.
Here it is automatic, and only where the user may not read what the view reads. Conditions that cannot fail still pass, so files are still pruned.

Two other ways round were closed by design: replacing the query of an administrator's view, and having an administrator refresh one's materialized view.
A third could not be closed cheaply. A client that writes manifests can name any table's files, and checking every entry of every commit would read them all.
So such writers need rights on the whole catalog.

## Why the trail is not an Iceberg table

A commit every 5 s would rewrite the root 17,000 times a day, compete with users' commits, and need compaction and expiry of its own. A file's name says which batches it holds,
so a merged file supersedes its parts by merely existing, and expiry is a deletion by age. The cost is a listing for each query of the trail, and no pruning by time before footers are read.
