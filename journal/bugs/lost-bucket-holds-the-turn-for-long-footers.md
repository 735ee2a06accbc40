# A bucket that goes away while long footers are read holds up other users' queries

Hang. Fixed.

**How it showed.** A query planned over 80 files with footers of 3 MB as their bucket began to fail. Another user's query on a local file then waited.

**Cause.** Long footers take turns across the whole coordinator. Since planning waits 2 minutes for a bucket, a turn could last that long.

**Fix.** That one read gives up after 4 s again.

**Cost.** A query fails if its bucket goes away for 4 s just as a footer of over 64 kB is fetched.

**Test.** `tests/test_exports.py::test_a_long_footer_does_not_keep_its_turn_through_an_outage`

**Found by** a tester of an earlier fix.
