# The audit trail waits in memory while one of several stores is away

Lost data. Fixed.

**How it showed.** One of two stores was down, and statements were still answered. A crash of the coordinator then lost the trail of the whole outage.

**Cause.** A batch needed both its stores, and later ones waited behind it.

**Fix.** One store is enough. The other has 2 s more, and after that the missing copies are made every 10 s until that succeeds.

**Cost.** Meanwhile those files have one copy, and a batch is written every 7 s instead of every 5.

**Test.** `tests/test_watching.py::test_the_trail_is_written_while_one_of_two_stores_is_away_and_copied_afterwards`

**Found by** a tester of an earlier fix.
