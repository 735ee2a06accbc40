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
