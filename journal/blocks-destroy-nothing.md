# A block destroys nothing before COMMIT

**The problem.** Statements on attached tables and on users committed by themselves, also after `BEGIN`. So `DELETE` stayed when the `INSERT` after it failed (kn70),
a refill that was refused left its table empty (k5c, k8b), and `ROLLBACK` could not bring back a dropped table or user. Each was seen to fail at 084df81f.
Two earlier fixes were taken out: one [undid a commit](bugs/undone-deletion-in-a-transaction-that-commits.md) (n1a), and one let every expiry wait, which then took the version that was current at its call (k3b).

| Option | Verdict |
|---|---|
| Refuse such statements in a block | dbt sends everything in one |
| Allow one change in a block | The `DELETE` commits, and its `INSERT` is refused |
| Undo the commits at `ROLLBACK` | It loses others' confirmed writes, and a crash undoes nothing |
| Commit several tables through `transactions/commit` | Few catalogs have it, and it does not reach the cluster's own tables |
| **Keep one table's draft until `COMMIT`, and refuse a second** | Chosen. It covers all that dbt sends |

## Drafts

The draft is a part of the transaction's changes, and each statement works on a copy. So savepoints need no code of their own. All statements share one write, and one folder,
which the root knows of before any file is written. A rollback, a lost connection and a crash thus end as a failed statement always has, and the cleaner deletes the folder.
After a commit it deletes the files that no manifest names, such as those of an undone savepoint.

The base never moves. A statement that reads the table pins it as usual, and fails with 40001 unless that gives the base. One test thus serves both isolation levels.
An `INSERT` reads no row, and is spared: otherwise no `executemany` could finish beside another writer. It still checks that the columns are the base's.
At first it did not, and its values went to a column that had given up the name since.

A table that the block has created is written at once, since dbt fills, renames and comments on it beside the table that it replaces. It is known by its UUID.
Others can write to it meanwhile, and a `DELETE` or `DROP` then destroyed their rows before `COMMIT` (bl2). So the block records the snapshots that hold only its own rows.
Once the table has any other, all but an `INSERT` waits like a change to any table. A row that comes between that look and the commit fails the statement.

A catalog may be attached twice, so names are compared by its URL and warehouse. The URL alone once made `prod.sales.t` show the draft of `dev.sales.t`.

## Drops

The first plan was that `DROP` sets the table aside at once, and only its last step waits. That was not built, for two reasons.

- Statements on a name that is aside wait for its fate. An idle block would stop every reader, two blocks could deadlock, and other engines would find no table.
- After `DROP t; CREATE TABLE t`, which is dbt's full refresh of a seed, a rollback finds the name taken. The old rows would stay in `crossdock_dropping_ID`.
  Moving the new table away would undo a commit, with whatever others had written to it.

So `DROP` only hides the name from its own block, and `COMMIT` sets the table aside. A table that is to take a freed name, by `CREATE` or `RENAME`, becomes the block's one draft.
A new one is filled under a temporary name, which its location then keeps. Views of attached catalogs follow the same rule, and need no draft, since the root holds them.

`COMMIT` goes from the steps that can be undone to those that destroy: it sets tables aside, commits the draft, commits the root, and drops last. So a table goes only once its copy has landed.
The draft precedes the root because it is far likelier to conflict, and the root's changes are checked just before.

## Users and procedures

Changes to users wait, since most drivers send `BEGIN` by themselves. The block keeps them as edits of the list, and its commit applies them to the latest one. Keeping each as a change of the
root's value was simpler, but every later statement would have parsed the whole list once for each. An edit holds the ids of the users that it names, or it would reach a later user of that name.

`rollback_to_version` is refused after `BEGIN`. So is `expire_versions`, unless the block has changed that table: that call has always waited, and is how rows are erased.
Letting the others wait needs the kept versions fixed at the call, and an erasure needs the opposite. In statements that are only sent together, both still run at once, with a warning,
so scripts of several calls keep working.

## Connections and files

`DROP` and `CREATE OR REPLACE` of a connection lost its secret at once, and an export replaced a file (bl1). After `BEGIN` they are refused if there is something to destroy.
Letting them wait was not built: later statements of the block would need connections of their own, and a file would be a third party to `COMMIT`.
An export looks when it begins, and again just before it shows its file. Not every service has a conditional copy, so a file that comes between those two requests is still replaced.

## What it costs

- A block, or a string of statements, that changes an attached table and any other lasting table fails with 25001.
- `CREATE` and `RENAME` to a name that was already free, exports, jobs and connections still commit by themselves, and `ROLLBACK` says so.
- A commit that spans two catalogs can stop halfway. A failure then gives 58030, and names what has landed. After a crash, a table that was to be dropped comes back,
  under its temporary name if its replacement has landed.

## A case that the rule contradicts

`test_n4_the_shell_shows_the_servers_warnings` provoked its warning by `BEGIN; CREATE USER`, and demanded that the user exists without a `COMMIT`. A credential serves as well:

```diff
-    script = "BEGIN; CREATE USER bob PASSWORD 'a long password'"
+    script = "BEGIN; CREATE CREDENTIAL bob WITH (access_key_id = 'a', secret_access_key = 'b')"
-        connection.execute("CREATE USER control PASSWORD 'a long password'")
+        connection.execute("CREATE CREDENTIAL control WITH (access_key_id = 'a', secret_access_key = 'b')")
-    assert db.query("SELECT 1 FROM pg_roles WHERE rolname = 'bob'"), "it commits by itself"
+    assert "bob" in str(db.query("TABLE system.connections")), "it commits by itself"
```

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Attached catalogs

**Nothing is destroyed before `COMMIT`.** That sends the table's rows and columns as one commit, and then drops what the transaction has dropped.

- **A transaction changes one attached table, and no lasting table of the cluster's own.** A second fails with 25001. Tables that it only drops or has itself created and alone written to, do not count.
- A statement that would read that table after another writer's commit, or write to it after a change of its columns, fails with 40001.
- `CREATE` and `RENAME` commit by themselves, and `ROLLBACK` says so. One that takes a name which the transaction has dropped waits, and counts as its one table.
- No commit spans two catalogs. If `COMMIT` fails halfway, its error is 58030, and names the part that has committed.

### What commits by itself

- `now()` is the start of the transaction. `statement_timestamp()` is that of the statement.
- An open `REPEATABLE READ` transaction keeps every table's old files from being deleted.
- Exports, jobs, connections, and [`CREATE` and `RENAME` in an attached catalog](../docs/lake.md#transactions-in-an-attached-catalog) commit by themselves, with a warning.
  A later `ROLLBACK` fails with 0A000 and says so. So does a later conflict, in place of 40001, since running the transaction again would repeat them.
- `rollback_to_version` and `expire_versions` commit by themselves too, so after `BEGIN` they fail with 25001, as does dropping or replacing a connection or a file. An [erasure](../docs/tables.md#erasure) waits for the commit instead.
- Each run in the console is a session of its own. One that would end inside a block, or with a `SET`, is refused.
