# A writer's views grow the catalog's root without bound

Hang. Fixed.

**How it showed.** 600 views of 250 kB made a root of 150 MB, which every commit rewrites and every coordinator reads as it starts. Commits took many seconds.

**Cause.** Only each view had a limit.

**Fix.** All views together may have 32 MiB, as may those that a session holds uncommitted or as temporary ones. A root that is already
larger still opens, and its views can be dropped. Comments on schemas, with the users and connections, may have 8 MiB.
The number of tables and schemas has no limit, but each adds only a few hundred bytes.

**Cost.** Two new limits.

**Test.** `tests/test_stored_sql.py::test_views_cannot_grow_the_catalog_without_bound`, `test_comments_on_schemas_cannot_grow_the_catalog_without_bound`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
