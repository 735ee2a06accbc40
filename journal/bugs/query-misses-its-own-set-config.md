# What follows `set_config` in one query sees the old value

Wrong answer. Partly fixed.

**How it showed.** `SELECT set_config('TimeZone', 'Asia/Tokyo', false), current_setting('TimeZone')` gave `UTC` as its second column.

**Cause.** Settings always changed after the query had been bound.

**Fix.** A call that other items follow takes effect first. One with computed items on both sides is still refused, since a query
is bound under one set of settings. Constants do not count.

**Test.** `tests/test_transactions.py::test_only_what_follows_set_config_in_its_query_sees_the_new_value`,
`tests/known_issues/test_text.py::test_set_config_may_stand_between_two_computed_items`
