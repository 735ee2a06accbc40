# A query that ran beside a failed check of the epoch showed its state and counts

Hole (kn30). Fixed, but for listing and cancelling one's own queries.

**How it showed.** A replaced coordinator that is cut off runs queries for one more second. It sends no answer, but `system.queries` showed
whether each had failed, found nothing or found rows, and how many it had read. A user whom the successor had dropped could learn from that.

**Cause.** Only the messages of errors were hidden. A query that ended early also got a second entry, which stood for its wait, and that alone told that it had.

**Fix.** Such a query is on probation until its check succeeds. Meanwhile it shows as `planning`, with no counts and no stages, and a cancel
reaches its statement even if it has ended. So there is no second entry. Hiding that entry would not have been enough, since it uses up an id.

**Left.** Whoever has a connection, a token or a query in flight can still list and cancel that user's own queries. A coordinator that reaches nobody sees the same whether or not it has
been replaced, and a cancel is promised during an outage. So no rule can refuse the one and allow the other. An administrator's totals over all queries still count one that failed.

**Cost.** A query that is cancelled before its check has ended keeps no counts in the history.

**Test.** `tests/test_epoch_checks.py::test_the_list_of_queries_tells_nothing_of_what_they_read_before_the_check`

**Found by** our own notes on that check, and listed by the outside review of a3f88f76.
