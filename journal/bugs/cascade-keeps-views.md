# `DROP ... CASCADE` keeps the views that read what it drops

Broken promise (kn56). Partly fixed.

**How it showed.** PostgreSQL drops such a view. Here it stays, fails, and works again once a table has that name. No row is wrong or lost.

**Cause.** A view finds its tables by name, and the catalog keeps no dependencies.

**Earlier tries.** dbt puts `CASCADE` on every drop,
so it cannot be refused. Nor can it simply be obeyed: dbt learns from `pg_depend`, which is empty here, which views go, and fails when it
renames one that it believes to exist. We tried it with a hook that drops a seed's view: `dbt build --full-refresh` then fails.
We then also gave dbt the links that a filled `pg_depend` would. The second `dbt build` fails, with "already exists" for the view of a table model:
dbt expects it to have followed the renamed table and gone with it, and here it has not. Links for seeds alone would do, but the server cannot tell a seed from an incremental model.
To agree with dbt, `CASCADE` would also have to drop the views that were written on a table that has since been renamed. dbt replaces a model by renaming it
and dropping it with `CASCADE`, so each run would then delete the analysts' own views of that model, which today go on working. That loses more than it mends.

**Fix.** The views go at the commit, unless the transaction has given the name to a new relation. That spares dbt's seeds, and its models are dropped under another name.
Until then a view can still be seen, but `CREATE VIEW` may take its name.

**Cost.** A script that drops with `CASCADE` and creates in two transactions now loses its views, as in PostgreSQL. So the warning gives each view's text. Such a drop reads the definition of every materialized view.

**What is left.** A column's views stay, since dbt changes a type by `DROP COLUMN ... CASCADE` and a rename. So do an attached table's, whose drop commits by itself, and those that the user may not drop.

**Test.** `tests/test_cascade.py`, and `tests/known_issues/test_views.py::test_cascade_drops_the_views_that_read_a_column`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
