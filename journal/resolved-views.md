# Views keep the columns that they were written for

## The problem

A view was its text, bound at each read against whatever columns its tables had then. So a change to a table could change
what the text meant: `id IN (SELECT id FROM u)` became true of every row once `u.id` was dropped.

Each such bug was mended by one more note that the binder made when the view was written, and compared at each read. There were
seven kinds: outer names, aliases, whole rows, natural joins, numbered keys, columns that are paired by position, and the widths of
compared rows. Testers kept finding another place. An added column could also open a view's hidden rows, so `ADD COLUMN` searched the text of
every view, and a record in memory made it conflict with views that were not yet committed.

## The options

| Option | Verdict |
|---|---|
| Store the bound tree, as PostgreSQL does | Not built. The tree holds types and kernels' names, so each change of the binder would need a migration. The type of every quotient changed in this same release |
| Print the query with names qualified and stars expanded | Not built. It needs a printer that round-trips, and printing names wrongly has already been a security hole. `SHOW CREATE VIEW` would lose the author's text |
| Store the result's types, and fail if they differ | Not built. It misses the example above, whose result keeps its type, and a new type for `avg` would fail every view that has one |
| **Store each source's columns, and show the binder only those** | Chosen |

Name resolution depends only on the text and on the columns of the sources. If both are fixed, so is its outcome, and no clause needs a rule of its own.
A source has its table's UUID, and a column has its name, field id and the SQL name of its type. The result's types follow from those.

## The rules that it needed

**A column that is gone.** To fail the whole view would be simplest, but `WITH source AS (SELECT * FROM t)` opens most dbt models, and it would
then depend on every column. So the column gets a stand-in of its old type, and the query fails if that survives the pruning of unused columns.
The stand-in is a relation of one row, not a null literal, since constant folding would erase the evidence. The first version forgot to give it its
table's name, so `ROW(t.*)` silently had one member fewer. Four of the old tests caught that.

**A replaced table** has another UUID, so its columns are matched by name. A user who may only alter it could then add a column that a view
lacks, and its nulls could show hidden rows. Such a column now gets a table property, and matching by name passes over it. That has no race. But a copy of the table
loses the property, so `ADD COLUMN` also refuses such a user a name that any view is recorded to read.

**A reused name.** A view first followed a renamed column even after another took its name. A copy of the table then switched it to the other in silence, so now it fails at once.
That alone left the copy as wrong as before. Three ways to mend it were weighed:

- Refuse everyone a rename to a name that a view reads. But dbt widens a column by adding one, dropping the old one and renaming, and other engines rename as they like.
- Mark the views. That writes to other users' views and materialized views, and misses temporary and uncommitted ones.
- Keep the history of the columns' names under the table's name when the table is dropped or renamed. This was built (`session/src/views/column_names.rs`).
  A view lists the histories that were there when it was written, and heeds the others. A table whose columns were never renamed or added again leaves none.

Nothing tells a copy from a table that was built afresh, so the view fails on both until it is created again.

**A changed type.** `n < '10'` is true of the number 9 and false of the text. So a column of a table or a view, like a struct's member, is followed only among numbers, or among strings. Columns of files
are followed to any type, since theirs is inferred from a sample, and a view would otherwise fail whenever the sample changed.

## What stayed

The plan was to replace the record of who put a relation under its name (`catalog/src/transactions/succession.rs`) too, by one rule: a view that lends its owner's rights
follows a replaced table only if the table's owner is unchanged. Read against `tests/clients/test_rights.py`, that rule reopens fixed holes, so it was not built:

- A user renames an administrator's other table into the place of a list of permitted rows. The owner is unchanged.
- A user replaces the list, and an administrator takes it over in order to drop that user. The owner is the first one again.
- An administrator takes a list from its owner, who then replaces it. The owner is the one that the view recorded.
- A user replaces the source of a materialized list, and refreshes it. The list is not even replaced.

It would also refuse a replacement by someone who may insert and delete in the schema, which the manual allows. Resolving a view fixes what its text means.
It says nothing of who chose its sources' rows, so that record and `session/src/rights/views.rs` stay.

## The cost

- `*` and a whole row no longer gain a table's new columns, and `SELECT *` from a view fails once one of its columns is dropped. For `*` that is PostgreSQL's meaning.
  PostgreSQL's whole row does gain columns, but to keep that would have kept the search and the race.
- A view stores every column of its sources, not only those that it reads. They count towards the 32 MiB of all views.
- After a table has been replaced, the view knows its columns only by name. If a rename has passed that name from one column to another, the view fails,
  even if the rename came before the replacement, since the table does not record which came first.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

- A source is found by its name, so a view follows a table that you or dbt replace. Columns are then matched by name too, as are those of views and files.
- A column of a table or a view, or a struct's member, may become another type of number or of string. After any other change of type the column counts as dropped.
  So does a renamed column while another has its old name.
- A view never reads a column to which `ALTER TABLE` gave another's name, nor a column of that name in any table that replaces that one. Create the view again.
- A view outlives its sources, and fails while one is missing. `DROP ... CASCADE` keeps it, with a warning.
  `DROP ... RESTRICT` refuses, and names the view.
- To give a view new columns, create it again. Unlike in PostgreSQL, that also holds for a whole row, such as `to_jsonb(items)`.
