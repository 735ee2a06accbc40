# `ALTER` and `DROP` lose values beside other writers

Lost data, and broken promises (tb1, tb3, tb6, tb7, tb13, lk1, lk2, lk5, lk6, lk8, lk10, lk11). Fixed. kn6 is fixed only for `RENAME`.

**How it showed.** After `ALTER COLUMN .. TYPE numeric`, an overlapping append, a branch or a rollback read nulls, and the sort order was gone. In an attached catalog,
a delayed `ALTER` landed twice, an `INSERT` passed a new limit, `RESTRICT` and options of layout were not heeded, and a table upgraded from format 1 to 3 could not be read.

**Cause.** A new scale gives the column a new field id, and nothing kept files with the old id out. Own and attached tables had different checks.

**Fix.** `column_fit` decides for both whether files fit the present columns. At home, another client's files with a replaced field are refused, and so is a new scale while there are branches.
In an attached catalog a new scale is refused, a new limit commits an empty snapshot as a fence, an unconfirmed `ALTER` is not sent again, and a rename is checked afterwards and undone if a write came.

**Cost.** Those refusals. After a new scale, each commit of another client reads its new files' footers. This was not timed.

**Test.** `tests/test_altering_beside_writers.py`.

**Found by** the outside tests of tables and of attached catalogs at a3f88f76.
