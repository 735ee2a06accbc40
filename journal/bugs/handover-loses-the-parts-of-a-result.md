# A handover fails a Flight result that is sent in parts

Broken promise. Fixed.

**How it showed.** During a handover, a client was told that the ticket of its result's next part was unknown.

**Cause.** The parts are fetched over new connections. Those were passed on to the successor, which does not have the result.

**Fix.** The Flight port stays open until the last such result has ended, as the HTTP port does for loads. Results that are asked for
meanwhile are sent whole, so that the wait ends.

**Test.** `tests/test_standby.py::test_a_handover_waits_for_the_parts_of_a_result_that_have_not_been_asked_for`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
