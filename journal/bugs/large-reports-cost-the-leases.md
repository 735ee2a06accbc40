# Large reports cost the workers their leases

Hang. Fixed.

**How it showed.** 24 queries each sent 0.8 MB of rows in their reports, over a link of 20 Mbit/s. 51 attempts were lost with their leases,
and were run and sent again.

**Cause.** [Large tasks](large-tasks-cost-the-leases.md) were sent in parts, but in the other direction heartbeats still queued behind whole reports.

**Fix.** A worker sends a large message in parts of 32 KiB, which heartbeats pass. A draining worker leaves once one is answered
that followed all of its reports. That was not enough: no heartbeat can pass what the socket and the network have queued, and at 4 Mbit/s one run in
twelve still lost a lease. So each part is acknowledged, in both directions, and the sender has only as many under way as are
acknowledged within 200 ms.

**Cost.** New messages, `Part` and `PartReceived`. After a pause, a task or a report of a megabyte takes four more round trips.

**Test.** `tests/test_partial_faults.py::test_large_reports_do_not_cost_the_workers_their_leases`, the same `_on_a_very_slow_link`,
`test_large_messages_do_not_fill_the_queues_of_a_link_of_two_megabits`, and `test_a_draining_worker_keeps_its_lease_while_it_sends_large_reports`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
