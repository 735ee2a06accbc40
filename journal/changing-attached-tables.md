# Changing attached tables

## The problem

An attached catalog took only `CREATE`, `INSERT` and `DROP`. dbt renames every model into place, and merges into incremental ones, so it could
read such a catalog but build nothing there. The insert also had a snapshot writer and a summary of its own.

## Where the interface goes

| Option | Why, or why not |
|---|---|
| A trait over `Append`, passed through the session's statements | `INSERT OVERWRITE` and `ALTER` make several changes and read the table between them. Each statement would have needed a second form |
| Drafts of attached tables among a transaction's own, committed at `COMMIT` | No commit is atomic across two catalogs, so `COMMIT` could fail by half. Renames cannot be part of a table's commit at all |
| **One open table for the length of a statement** | Chosen. The transaction gives out its `Draft`, and previews it, as for its own tables. The code of the statements did not change |

A draft becomes a snapshot in one place. `Destination` holds all that the two catalogs decide differently: the snapshot's id, the names of its files,
and whether manifests are merged. The transaction holds the open table weakly, so a statement that is dropped leaves nothing for the next to read.

## Conflicts

Iceberg's specification asks that the files which a commit removes are still there, and that no delete has reached them unseen. Writing the manifests checks
both, as at home. At home, marks in the summaries also keep two upserts from both inserting one key. Other engines write no marks, so there an exclusive change
conflicts with every `overwrite`, and is one itself. The snapshot that was read must be an ancestor of the current one, which catches rollbacks and `REPLACE TABLE`.

Spark's default level is `serializable`, and it tests concurrent appends against the statement's filter. We have no such filter at the commit. Conflicting with
every append would starve a long `DELETE` beside a stream, so that happens only where the table sets the property.

**Wrong guesses.** Spark commits a `MERGE` that only inserts as an `append`, so two upserts both inserted a key. An exclusive change now conflicts with appends too, unless the table opts out.
`TRUNCATE` after a copy was guarded, but `DROP` and `RENAME` were not, and lost a rival's rows. A rename took along only the committed rights, and did not tie them to the table's UUID.
And SeaweedFS prunes dropped columns from the name mapping, which let a reused name read the dropped column of an imported file.

## A commit in doubt

A change of rows is found by its snapshot's id, like an insert. An `ALTER` has no snapshot. Comparing schemas cannot tell our `ADD COLUMN` from another's, nor see one
that was undone since. A single property that lists recent commits can be overwritten, because the protocol has no requirement on properties. So each such commit
sets a property of its own.

A statement runs again only if no request of its commit can still land, and only after the root has noted that its write ended. Otherwise a successor could resume the first run
after the second had committed.

## Views

Iceberg has views, and storing ours there would have shown their names to other engines. They could not have run them, since each engine reads only its own dialect.
Several catalogs have no views at all. And a view reads with its owner's rights, so whoever could write to that catalog would have chosen what an administrator's view reads.
So the root keeps them, in a schema that no name reaches, and all the code for views and their rights applies unchanged.

They could then have been part of the transaction. But dbt swaps a view for a table by two renames in one transaction, and the table's rename cannot wait for the view's to commit.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

`CREATE SCHEMA`, `CREATE TABLE`, `DROP TABLE`, `INSERT`, `INSERT OVERWRITE`, `UPDATE`, `DELETE`, `MERGE`, `TRUNCATE`, `OPTIMIZE`, `ALTER TABLE` and `COMMENT`
work as on [the cluster's own tables](../docs/tables.md), and need the same rights. Rows can be changed only in format versions 2 and 3. Expiring snapshots and merging manifests are left to the catalog's owner.

- **A statement that meets another writer** goes on top of that writer's commit, unless the two conflict. It then runs again, or its transaction fails with 40001.
- **If the catalog's answer is lost**, the table is read again to learn what happened. If that proves nothing, the error says that the change may have been saved.
  It is not repeated, and its files stay. A commit that adds no snapshot is known by a property `crossdock.commit.ID`, which later ones remove after an hour.
- **In another Crossdock's catalog**, setting a default or changing a column's limit needs that it was attached as an administrator there.
- **Iceberg's per-column properties**, such as those of metrics and Bloom filters, follow a column that is renamed, and go with one that is dropped.
- **A new table appears with its rows.** Where the catalog cannot stage one, it is filled under a name that begins with `crossdock_staging_`, and then renamed.

| Statement | Conflicts with a commit since it read the table that |
|---|---|
| Any but `INSERT` | Changed the columns or the partitioning |
| `INSERT` | Changed a column or its limit so that the new rows may not fit. That fails with 42804, and is not repeated |
| An `ALTER` that drops or limits a column or reuses its name, after its transaction read the table | Changed any row |
| A change of rows, or `OPTIMIZE` | Removed a file that it changes, may have deleted rows from one, or rolled the table back |
| `INSERT OVERWRITE`, `TRUNCATE`, or a `MERGE` that inserts | Added or changed any row. With `write.merge.isolation-level` set to `snapshot`, appends do not count |
| `DROP TABLE`, `RENAME TO`, `TRUNCATE` or `INSERT OVERWRITE`, after its transaction read the table | Moved the main branch, or another that the statement read |
| A change of rows, if one of the table's `write.*.isolation-level` is set to `serializable` | Added any row. Otherwise rows that were appended meanwhile stay as they are |

To change a table from one of its own versions, use one statement, outside any block or job, and name the version by its snapshot's id or a tag. Anything else is refused with 0A000.

**A transaction that has read a table drops or renames it only with the rows that it read**, so replacing a table by a copy loses no other engine's write.
The protocol has no conditions for either, and a request may land late. So every drop or rename first gives the table the name `crossdock_dropping_ID` or `crossdock_renaming_ID`, which stops its writers.
That needs a catalog whose renames are atomic with its commits. Meanwhile the cluster's statements on the old name wait, and other engines find no table.
After a conflict or a failure the cluster gives the old name back, unless another table has taken it: the temporary name then stays. For an hour, it does the same for a table that a late request has moved.
If the catalog cannot load or rename the table, the statement fails with 0A000. Use the catalog's own tools then.

Other engines do not know the limits of `smallint` and `varchar(n)`, and in their own catalog nothing checks their rows. Queries show such values whole.

In a file without field ids, a name means the column that had it when the file was added, so a dropped column's values do not come back under its name.
If that snapshot has expired and neither the file's names nor its metrics tell, reading such a column of an attached table fails. An identity partition counts before such a file's own column.
