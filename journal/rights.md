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

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Locations

- The cluster's own files stay closed, even inside a location: its part of a bucket, `/proc`, and every local folder in which a node
  has put its mark, a file named `.crossdock`. A link or `..` that leads out of a location is refused.
- Of locations inside each other, the innermost decides who may read and write. A pattern that reaches into a closed folder is refused.
- The coordinator looks above a location for the log of a table format. A query learns only that its folder belongs to such a table.
- A view or an external table gives no right of its own: the location is checked for whoever reads it.
- Until its rights are changed, every reader may read an attached catalog, and every writer may write to it, with the one login that it was given.
  Attach only catalogs that you trust, because they say which addresses the nodes read from.
- Credentials, locations and catalogs are kept in the catalog's root, encrypted under `CROSSDOCK_SECRET`, so a new secret means creating them again.
  Until every location has been replaced or dropped, only administrators may use one. `system.connections` lists those that are left without a URL.
  Keys are in no log, history, plan or error. A worker is sent them with each task, over TLS.

### Rights and owners

| Right | Allows |
|---|---|
| `SELECT` | Queries, `EXPLAIN`, `COPY TO`, a foreign key to the table, its size in listings, and the table's metadata and files through the Iceberg catalog |
| `INSERT` | `INSERT`, `COPY FROM`, loads and ingestion |
| `UPDATE`, `DELETE` | Those statements and `MERGE`'s clauses, together with `SELECT`. `DELETE` allows `TRUNCATE`, and with `INSERT`, `INSERT OVERWRITE` |
| `ALTER` | Altering, commenting, refreshing, expiring and dropping. With `SELECT`, `OPTIMIZE`, renaming or dropping a column, and changing its type. With `CREATE` on the schema, replacing a table, which loses its grants. With both, renaming |
| `CREATE` | On a schema, new tables and views. On the catalog, also new schemas and exports |
| `TEMPORARY` | On the catalog, temporary tables and views |
| `EXECUTE` | Calling [a function](../docs/sql.md#your-own-functions). Everyone has it on a new one |

Whoever creates something owns it. An owner has every right on it and on all that is in it, and only owners and administrators grant, or move a table
to another schema. `GRANT`, `REVOKE` and changes to users are part of a transaction. A revocation reaches the next statement of every session, and the `COMMIT` of a change that
it forbids. A transaction that has itself changed rights or owners fails at its next statement instead, so an uncommitted grant outlasts nothing. What has been read stays read. A query that has begun goes on, but each `FETCH` from a cursor is a statement. `system.grants` and `system.roles` show what there is.
A table on which a user has no right is left out of every listing. Without `SELECT`, its counts of rows, files and bytes are zero or null.

In an attached catalog, which other engines change too, rights go by name, and outlast detaching it. A table's rights end when it is dropped here, and follow it when it is renamed here. A transaction that has changed a table's rights cannot rename it, and one that has granted any fails with 40001 if the table loses its name.
If a table was created or renamed here, its rights also end when another engine puts a table with another UUID in its place. So a table to which its catalog gives no UUID gets no
owner, with a warning. Rights end in the same way for a schema that a user who is no administrator created here, which we know by its property `crossdock_uuid`.
What another engine writes into a user's schema or table is that user's to read.
A snapshot that holds a table which has since been dropped or replaced fails with 40001, unless the table's reader may read the whole attached catalog.

Three things need rights on the whole catalog. Reading files in a location needs `SELECT` there, unless through a view. Writing through the Iceberg
catalog and registering a table need `SELECT`, `CREATE` and `ALTER`, because such a client writes manifests that we take on trust.
What is created or registered in those ways is a plain table, even if its properties are a materialized view's.
A table is read only from its own folder and the locations, whatever its manifests name. **Credentials of your own for the cluster's bucket bypass all of this.**

### Views

A view that reads what its user may not lets no hidden row reach an expression of theirs that could fail. That holds for the expressions in their own
views too, whoever runs those. The view's own expressions must meet the rows that it hides. If one of those could fail, an error about a value while the query runs gives the user
only its SQLSTATE, even if their own expression caused it, and one about memory gives no sizes. So no error shows a hidden row. Files in place count as able to fail, also while they are first inspected. Only administrators see the plan of a query through such a view, or its counts of rows and bytes.

If such a view drops rows, by a filter, a join or a limit, then only its own conditions skip files. The user's conditions do not, since the query's time would then tell the least and
greatest values among the hidden rows. So each query reads all that the view does, and its time hints only at how much that is. Where that is too slow, use a [policy](../docs/security.md#rows-and-columns).
The planner's choices show in the order of a result's rows. So below any view that reads what its user may not, it goes by sizes alone, and by no bounds or counts of nulls.

To replace a view's query is to become its owner. Only an administrator may give anything to an administrator, whoever is in their role.

A view finds its sources by name, so whoever replaces a list of permitted rows chooses what the view shows.
**A view trusts a replacement only if its maker could choose the rows of what they replaced, and only while they keep that right.**
They could if they owned it, or if it was a table and they have `INSERT` and `DELETE` on its schema.

```sql
CREATE VIEW pay AS SELECT * FROM hr.salaries JOIN allowed USING (id);   -- by an administrator, who owns both
CREATE OR REPLACE TABLE allowed AS SELECT 7 AS id;                      -- by ana, who has only CREATE and ALTER
SELECT * FROM pay;           -- refused to all who may not read hr.salaries, until the view is created again
```

Only a user who may choose a table's rows can add or rename a column to a name that a view reads.
A change of columns that needs `SELECT` counts as a replacement. So does changing a materialized view through the Iceberg catalog or refreshing it
from an untrusted source, and in an attached catalog so does an attempt. A name may stand empty between `DROP` and `CREATE`. But if only
materialized views read it, its last owner is forgotten once 200 other names have fallen empty.

A materialized view is refreshed as its owner, whoever asks: with the owner's rights, locations and part of the system tables. If it fails, only those who may read
all that it reads, and as much of it, are told why. Nobody can store their own part of
`system.queries` and its kin, or files that are for administrators, through the view of another user who is no administrator, or by refreshing a view of which
such a user has replaced a source. Nor can a refresh or an administrator store, that way, their own rows of a view that hides rows by `current_user`.
Only its owner renames a view of any of those.

### The audit trail

`system.audit` has a row for each login, statement, load, and use of the Iceberg catalog's tables and files: who, from which address, which objects (through views too),
and how it ended. Refusals are there too, and a commit that fails has a row even if no `COMMIT` asked for it. Of a statement that was not understood, or that failed and may hold a secret, only the first words are kept.

The trail, the log and the records of ended jobs keep no parameters, and show each string and number as `...`. Only the ids of jobs and queries, and the URLs of files that are read or exported, stay.
So profiles have no constants, and an error that may quote a value keeps only its SQLSTATE. A comment that holds no string or marked secret stays, since tools tag their statements that way. Names stay.
But a word in double quotes may have been meant as a string. So it is masked if a query or a change of rows failed before its names were resolved, and in the log's line for a wait, unless it names a table or is a part of a dotted name.
A job's quoted names are in the row of its run, and not in that of its submission.
With `--record-literals`, the coordinator's trail and log keep the literals of all statements but `INSERT`.

`system.queries` and `system.operators` are only in memory, and show literals. Everywhere, a string that is marked as a secret is masked, as in `password => '...'`, `'s3://key:...@bucket'` and `'host=h password=...'`.
`system.history` is the part of it that was queries, with their role, application, time, CPU, memory and bytes. Both are for administrators, who can share them through a view.

They are Parquet files under `history/` in the store, kept for `--history-days` (90). A batch is written every 5 s, or at 16 MiB. Only a user who floods it waits for that.
Until then the events, and the statements in flight, are kept under `audit/` in the coordinator's `--dir`. What a crash leaves there enters the trail when a coordinator next serves from that folder.
**If the folder is lost, so are the last 5 s, and in a power cut the last 0.1 s,** of logins, reads and uses of the Iceberg catalog. Statements and loads that changed the cluster stay, since each commit carries their rows. The latest show an unknown outcome.
Once the commits carry 256 KiB and no store takes a batch, changes are refused. `DROP`, `REVOKE` and `expire_versions` still run, and 256 KiB more are carried for them.
A coordinator that stops or is replaced gives the stores 2 s to take the rest. Of several stores one is enough, and the other gets its copy later. While none takes a batch, 64 MiB can wait in memory, and the log counts what is dropped beyond that, beginning with the busiest users' events.
