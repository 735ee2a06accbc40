# `GRANT` on all attached tables waits while others keep renaming them (k8c)

**Found by** the outside test of [the fix of k5e](revoke-on-all-tables-misses-a-renamed-one.md).

**How it showed.** Beside three clients that renamed tables without a pause, the statement ran into its timeout.

**Cause.** It listed the schema until no rename had come between.

**Fix.** Drops and renames share a fair lock on their namespace. A listing that has been outdated once takes it alone, so the third listing is the last.

**Cost.** New drops and renames in that schema wait for those under way, and for two listings. The lock ends with the listing, so an open transaction holds nobody up.

**Test.** `tests/test_grants_beside_attached_changes.py::test_a_revoke_on_all_tables_ends_while_tables_are_renamed`. It counts listings, where the first case measured time.
