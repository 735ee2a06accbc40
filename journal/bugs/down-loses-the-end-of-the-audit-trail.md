# `down` loses the last seconds of the audit trail

Lost data. Fixed.

**How it showed.** A statement that ran just before `down` was not in `system.audit` afterwards.

**Cause.** Every node was sent SIGKILL.

**Fix.** The coordinator is sent SIGTERM first, and has 15 s to save the trail.

Closing the terminal of `up` lost it too, since SIGHUP ended the process at once. It is now taken like SIGTERM, also by a node, unless `nohup` has it ignored.

**Test.** `tests/test_local_cluster.py::test_down_keeps_the_audit_trail_and_stops_an_up_that_was_suspended`,
`tests/test_local_cluster.py::test_closing_the_terminal_keeps_the_audit_trail_and_spares_an_up_under_nohup`

**Found by** the outside review of 5eb2023.
