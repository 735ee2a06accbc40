# A change that had waited for the catalog lands although `CANCEL QUERY` has stopped it

Broken promise. Fixed.

**How it showed.** `TRUNCATE` or `ALTER TABLE` waited for a slow store, and was listed in `system.queries` meanwhile. `CANCEL QUERY` succeeded and the query
was shown as cancelled, but the change was committed.

**Cause.** The query under which a statement waits for the catalog was kept, to become its first real one. A statement that runs none never looked at it again.

**Fix.** For such a statement the query ends with the wait. A cancel before that stops the statement, and a later one is told that the query had ended.

**Test.** `tests/test_cancel.py::test_a_change_that_has_waited_for_the_catalog_does_not_land_once_cancel_query_has_stopped_it`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
