# `DROP ... CASCADE` keeps the views that read what it drops

Broken promise. Open.

**How it showed.** PostgreSQL drops such a view. Here it stays, fails, and works again once a table has that name. No row is wrong or lost.

**Cause.** A view finds its tables by name, and the catalog keeps no dependencies.

**Fix.** The statement warns of each plain view that it keeps, and `RESTRICT` refuses the drop. dbt puts `CASCADE` on every drop,
so it cannot be refused. Nor can it simply be obeyed: dbt learns from `pg_depend`, which is empty here, which views go, and fails when it
renames one that it believes to exist. We tried it with a hook that drops a seed's view: `dbt build --full-refresh` then fails.
We then also gave dbt the links that a filled `pg_depend` would. The second `dbt build` fails, with "already exists" for the view of a table model:
dbt expects it to have followed the renamed table and gone with it, and here it has not. Links for seeds alone would do, but the server cannot tell a seed from an incremental model.
To agree with dbt, `CASCADE` would also have to drop the views that were written on a table that has since been renamed. dbt replaces a model by renaming it
and dropping it with `CASCADE`, so each run would then delete the analysts' own views of that model, which today go on working. That loses more than it mends.
Dropping the views at the commit, unless the transaction has given the name to a new table, might spare dbt. But a script that drops with `CASCADE` and creates
in two transactions has always kept its views, and would lose their text for good on the first night after an upgrade. So that was not built.

**Test.** `tests/test_stored_sql.py::test_a_view_outlives_its_table_and_so_is_no_dependency_of_it`,
`tests/test_stored_sql.py::test_a_view_outlives_its_table_and_so_is_no_dependency_of_it`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.

**A second fix was undone.** 9dcdb566 dropped the views at the commit, unless the transaction had created their source again. Its outside test found that it dropped views which had been pointed elsewhere (k3a),
and that scripts which follow the manual of a3f88f76 (k3c) and dbt's hooks (k3h) lost views. A view that stays is the lesser harm.
