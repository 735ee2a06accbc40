# What follows `set_config` in one query sees the old value

Wrong answer. Fixed.

**How it showed.** `SELECT set_config('TimeZone', 'Asia/Tokyo', false), current_setting('TimeZone')` gave `UTC` as its second column.

**Cause.** Settings always changed after the query had been bound.

**Fix.** A call that other items follow takes effect first. A query is bound under one set of settings, so a call with computed items on
both sides was at first refused, which broke statements that used to work. Now the items between two calls are computed by a query of their own,
all in the statement's one snapshot, and the row is put together from those. Only a set-returning function beside such a call is refused.

**Cost.** Such a statement shows in `system.queries` once for each part.

**Test.** `tests/test_transactions.py::test_only_what_follows_set_config_in_its_query_sees_the_new_value`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
