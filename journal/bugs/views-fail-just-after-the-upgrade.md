# With many views, statements fail just after the upgrade (up5)

Broken promise. Fixed.

**How it showed.** On S3 with 1,500 views, no login was answered for 10 s, and then views gave 58030 for 3 s.
A view above one that the upgrade had failed gave that error for good, and said that a source was out of reach.

**Cause.** Each view had a commit of its own, and the coordinator served after 10 s however far it had got.

**Fix.** The views that are resolved during one commit share the next. The 10 s count from the last commit, so a start gives up only on an upgrade that has stalled.
A view above a failed one gives 42704 and names it. It stays pending on purpose, and so works once the other is created again.

**Cost.** A first start with very many views serves later, also for tables.

**Test.** `tests/test_old_views.py::test_a_slow_upgrade_ends_before_the_first_login`, `test_a_view_above_one_that_the_upgrade_failed_names_that_one`

**Found by** the outside test of upgrades at ff99bbb2.
