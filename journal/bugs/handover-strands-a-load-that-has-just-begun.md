# A load that begins as a handover does stalls, and fails

Broken promise. Fixed.

**How it showed.** A load that was sent just before SIGTERM waited for 25 s, and then failed with "the load is over".

**Cause.** The drain looked once for loads under way. This one was still being opened, so its later connections were held for the successor.

**Fix.** New connections are served whenever a load is under way, also one that began after the drain.

**Test.** `tests/test_standby.py::test_a_handover_waits_for_a_load_that_was_still_being_opened`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
