# A standby coordinator

**Decision.** A lease in the first store decides when a standby takes over. The catalog's epoch, as before, is what makes that safe.

A coordinator keeps nothing that must last, and a new one already fenced the old. What was missing was someone to start it. A consensus group
would need three machines and its own disks, and Kubernetes' leases would tie us to it. The store has compare-and-swap, and nothing works without the store anyway.

The standby never compares clocks. It watches the lease stand still by its own monotonic clock. If its own reads were slow or failed, the holder's writes
may have been too, so it then waits 10 s. Otherwise each pause of the store would cost every running query.

It opens no port until it serves. So `host=a,b` in libpq and JDBC, a load balancer's health check and Kubernetes' readiness all work unchanged.

## How long it takes

`test_standby.py` kills, pauses and cuts off the holder under a writer and a reader. These are the seconds from the fault to the next acknowledged write,
on one busy machine. No write was lost, and no read was stale.

| The lease expires after | Failovers | Least | Median | Most | Over 5 s |
|---|---|---|---|---|---|
| 2.5 s | 102 | 3.85 | 4.76 | 5.68 | 26 |
| 2 s, with the load average over 90 | 18 | 4.09 | 4.80 | 6.52 | 7 |

It now expires after 2 s, but that was measured on a far busier machine, and the aim of 5 s has not been shown to hold. The rest of the time goes to the wait for a first worker, and to the old coordinator's right to answer reads without asking the store, which must run out before a write counts.

## Upgrades

Builds must not mix, so an upgrade is a handover: the old coordinator drains, and workers restart as the installed executable when they meet the new one.
Clients that connect meanwhile are held, and then passed on. The longest that a statement waited in the test was 4.3 s, and none failed.
