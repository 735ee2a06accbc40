# The upgrade leaves views of wide tables unreadable for good (up2)

Broken promise. Fixed.

**How it showed.** Of 700 views that each read one of a table's 1,000 columns, 150 gave 58030 for ever after the upgrade, and `CREATE VIEW` was refused.

**Cause.** The upgrade stores the columns of its sources with each view. The limit of 32 MiB for all views then refused the upgrade's own commits.

**Fix.** The limit does not apply to replacing a pending view. And the upgrade leaves out the columns of a table that a view neither reads nor names, if it binds to the same plan without them.

**Cost.** Such a view is bound twice. Hundreds of views that have a `*` over so wide a table, or that read so wide a view, still pass the limit. They all work, but `CREATE VIEW` is refused until some are dropped.

**Test.** `tests/test_old_views.py::test_all_views_of_a_wide_table_outlast_the_upgrade` and the one after it

**Found by** the outside test of upgrades at ff99bbb2.
