# `down` waits for ever if `up` was suspended

Hang. Fixed.

**How it showed.** After Ctrl-Z, `down` never returned.

**Cause.** A stopped process does not act on SIGTERM.

**Fix.** It is sent SIGCONT too. The same reading found that a command which asks whether a cluster runs could make a starting
`up` say "already running", so `up` now tries for half a second.

**Test.** `tests/test_local_cluster.py::test_down_keeps_the_audit_trail_and_stops_an_up_that_was_suspended`

**Found by** the outside review of 5eb2023.
