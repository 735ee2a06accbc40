# Queries that wait for one lost store hold up those that do not need it

Hang. Fixed.

**How it showed.** Behind 30 such queries, another of about a second had not ended after 60 s.

**Cause.** Their attempts kept every bulk slot while they waited, and they kept the four places for large queries.

**Fix.** Where there are several stores, a worker's requests fail at once when their store has been lost for 5 s. A query whose tasks keep
failing so begins no more, tries again every 2 s, and gives up its place.

**Cost.** An attempt that waits for one of several stores loses its work after about 8 s, not 15.

**Test.** `tests/test_spool_faults.py::test_queries_that_wait_for_a_lost_store_hold_up_none_that_does_not_need_it`, and the script
`waiting_for_a_store_gives_up_the_place`.

**Found by** the outside review of 5eb2023.
