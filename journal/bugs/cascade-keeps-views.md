# `DROP ... CASCADE` keeps the views that read what it drops

Broken promise. Open.

**How it showed.** PostgreSQL drops such a view. Here it stays, fails, and works again once a table has that name. No row is wrong or lost.

**Cause.** A view finds its tables by name, and the catalog keeps no dependencies.

**Fix.** For now the statement warns of each plain view that it keeps, and `RESTRICT` refuses the drop. dbt puts `CASCADE` on every drop,
so it cannot be refused. Nor can it simply be obeyed: dbt learns from `pg_depend`, which is empty here, which views go, and fails when it
renames one that it believes to exist. We tried it with a hook that drops a seed's view: `dbt build --full-refresh` then fails.
If `pg_depend` were filled, dbt would expect views to follow a renamed table, which they do not.
To agree with dbt, `CASCADE` would also have to drop the views that were written on a table that has since been renamed. dbt replaces a model by renaming it
and dropping it with `CASCADE`, so each run would then delete the analysts' own views of that model, which today go on working. That loses more than it mends.

**Test.** `tests/known_issues/test_views.py::test_cascade_drops_the_views_that_read_a_table`
