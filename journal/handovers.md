# A handover that is hardly felt

**Decision.** Old PostgreSQL connections are closed as soon as the drain begins. Once the successor serves, the old coordinator refuses logins, and the successor closes passed-on sessions between transactions.
A standby takes an overdue lease at once if the holder's port has closed.

## The problem

With 300 pooled connections and 150 queries a second, a handover gave a p99 of 3.7 s on five busy cores. The logs showed where that went.

| Step | Took | Now |
|---|---|---|
| Every connection was kept for a grace, while new logins waited | 2 s | Only connections younger than 2 s are waited for |
| The drain waited while closed connections were told why | 0.5 s | It does not |
| The successor took the lease and opened its ports | 0.15 s | The same |
| Workers found it | Up to 0.4 s | They try every 25 ms at first |
| A later login at the old address was left unanswered, until its client's timeout | 3 s | It is refused with 57P03 |

After a crash, the standby waited for the lease to stand still for 2 s. It now waits 0.8 s if the holder's machine refuses a connection that it once accepted. The epoch still makes any takeover safe.

In a release build, the successor served with all its workers 0.11 s after the signal, and yet the p99 was 0.61 and 0.75 s in two runs on a busy machine. That client sleeps for 0.25 s before it connects again.
Many had waited as long for their error: after a fatal message libpq waits for the connection to end, and we kept it open to discard requests. Our side now ends with the message. On a quiet machine, one run before that gave 0.57 s and one after it 0.33. The other runs were cut short.

A release build of ce04fa2a, on six cores, gave short queries a p99 of 0.025 s with no fault, 0.26 s in a handover (the goal is 0.4) and 1.25 s when the coordinator was killed (2.5). That is one run each, and no query failed for good or was wrong.

## Options for later logins

| Option | Verdict |
|---|---|
| Pass them on at once | Not built. A client that lists the old address first would keep that process alive, or be closed twice |
| Refuse them at once | Our first choice. Clients with a list move on. But a client whose long query had been passed on could no longer cancel it by a statement at the address that it knew |
| **Refuse them, unless a passed-on session has outlasted its 10 s** | Chosen. Those later sessions keep the port open, but let no others in, so the process still ends |

The check of promises found the second option's flaw, in 3 of 14 handovers: the old coordinator stayed for as long as the endless query did.
Our first guess was a Flight connection that its driver had leaked. That was wrong, though such a connection could indeed keep the process for ever. It is now closed after 10 s too.

A relay used to end only when both sides had closed, so an idle pooled client kept the old process alive even after the successor had closed its session. It now ends with the successor's side.

## What is left

A long statement still holds the drain for up to 25 s, and new statements wait meanwhile. To serve those, both coordinators would have to share the workers.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A PostgreSQL connection that is open during the drain is closed with 57P01 between two transactions, and its settings and temporary tables
go with it. A pool replaces it unseen; a client that holds one connection must connect again. Cancel requests, `/health`, `/ready`, and the console's requests to watch
and cancel queries, are served throughout. A new PostgreSQL session can log in, read `system.queries` or `pg_stat_activity`, and cancel by statement. Once it
has, it is closed like an earlier one. Otherwise its first statement other than `SET`, `SHOW` or `BEGIN` waits, and runs at the successor with the session's settings.
Statements that come over Flight or `/api/sql` on a new connection all wait, and so do new loads. An HTTP connection that is open gets one more answer.
The wait counts towards `statement_timeout` and `max_seconds`, and a cancel ends it.

Until the clients that it passed on have left, the old coordinator keeps its ports open for their cancels and the rest of their loads.
From a second after its successor serves, it fails `/health` and refuses new logins with 57P03, so clients try their next host.
A connection that was passed on is closed like an earlier one after 10 s. While a long statement keeps one open, new logins are passed on again, so that it can be cancelled.
