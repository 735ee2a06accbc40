# A coordinator that is given one port twice deposes the one that serves, and then fails

Crash. Fixed.

**How it showed.** No coordinator was left.

**Cause.** Each port was let go before the next was tried.

**Fix.** They are held together.

**Test.** `tests/test_settings.py::test_a_coordinator_that_is_given_one_port_twice_does_not_depose_the_one_that_serves`

**Found by** the outside review of 5eb2023.
