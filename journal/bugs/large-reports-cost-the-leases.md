# Large reports cost the workers their leases

Hang. Partly fixed.

**How it showed.** 24 queries each sent 0.8 MB of rows in their reports, over a link of 20 Mbit/s. 51 attempts were lost with their leases,
and were run and sent again.

**Cause.** [Large tasks](large-tasks-cost-the-leases.md) were sent in parts, but in the other direction heartbeats still queued behind whole reports.

**Fix.** A worker sends a large message in parts of 32 KiB, which heartbeats pass. Those of a draining worker do not, since it leaves
once one is answered. No heartbeat can pass what the network itself has queued: at 4 Mbit/s with a deep queue, one run in twelve still lost a lease.

**Cost.** A new message, `Part`.

**Test.** `tests/test_partial_faults.py::test_large_reports_do_not_cost_the_workers_their_leases`

**What is left.** At 4 Mbit/s a lease was still lost in one run of twelve or more, probably in the link's own queue. That race is in
`tests/known_issues/test_scheduling.py`.
