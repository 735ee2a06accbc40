# Checking the promises

**Decision.** Clients only write down what they sent and got. Observers write down what the kernel and the disks say. A
separate judge reads that record. And a successor commits nothing for its first 1.5 s.

## The problem

The first test of faults under load (`test_faults_under_load.py`, removed) ran one fault at a time, spoke only PostgreSQL's
protocol, and looked for stray tasks only at the end. It passed. It could not run against other machines either, since its
clients, its faults and its assertions were one object.

## Choices

- **Real packet loss, not a relay.** A relay's kernel goes on acknowledging, and it cannot tell which worker is talking to
  a store. Each node has a network namespace instead. The price is that the test is skipped without `ip` and `nft`.
- **Threads are named after their queries.** Under load some thread is always busy, so "idle within 5 s" can be checked
  only at the end. `system.tasks` would be the system vouching for itself. With names, the kernel says whose thread is
  still there, for every query.
- **Writes describe themselves.** Write W of size N adds the rows (W, 0) to (W, N - 1). One `GROUP BY` then shows which
  writes a version holds, and whether each is whole and there once. No search for a legal order is needed: versions
  must simply contain each other.

## What it found

| Finding | Seen in | What changed |
|---|---|---|
| A replaced coordinator listed tables without one that its successor had acknowledged | 5 of the first 5 seeds | See below |
| Its queries failed with "the object is missing", XX001, because the successor had swept their files | 4 of those 5 | It asks whether it was replaced before it reports damage |
| Writes failed after a store had been away for 15 s, though queries waited 2 minutes | The first run with outages of up to 45 s | The coordinator's storage client has the longer patience. Its own retry loops went |
| A coordinator that woke after 16 s hung up on a client that was logging in | The second such run | The time allowed is counted a second at a time |
| After the coordinator's machine lost power, 12 statements never ended | The first run on separate machines | No server can mend that. Our shell sets a keepalive, the docs tell others to, and so do the check's clients |
| So did 4 statements over Flight SQL, whose driver has no such option | The second run there | Its sockets follow `net.ipv4.tcp_keepalive_time`, as the docs now say |
| A load failed as "may have been saved" after 8 s of a one-way cut, because an abandoned commit had moved the root | The second run there | A root that has moved proves that the write cannot land, so it is made again |
| A load failed as "changed meanwhile", because an expiry whose client had just left had landed without the coordinator hearing of it | The third run there | After a commit whose outcome was not heard, [the next begins with an empty one](the-catalog-root.md#answers-that-get-lost) |

No run had a wrong row, a lost write or a worker over its budget.

## The replaced coordinator

Commits were fenced, but reads come from memory. A query asked the store only if the last answer was 1.5 s old, and
queries of the catalog alone never asked.

- **Ask the store for every statement.** Exact, but it puts a round trip before each short query, and 300 of them in a burst. Not built.
- **Make the 1.5 s a lease.** Everything that reads the catalog checks it, and a successor waits it out before its first
  commit. Queries pay nothing. Only a write in the first 1.5 s after a restart waits. Chosen.

It still lets its users in to the system tables while it cannot reach the first store. It cannot tell that from a store's outage, which is
when an operator needs those tables most. A store that was put back to an earlier state stays unnoticed too. Writing each epoch to every
store would catch only copies from before the last restart, and a mark for each commit would make every write wait for every store.

## Can it fail?

Four defects were planted in the engine, one at a time, and one round was run with each.

| Defect | Breaches reported |
|---|---|
| A worker obeys a stop 7 s late, for one query in five | 1 |
| One write in ten is acknowledged and not committed | 60 |
| A row is dropped from large batches, for one query in three | 4 |
| Dropped tables are not swept | 1 |

The first was a narrow catch. Most tasks end by themselves within 5 s, so only the endless queries can show it.

## The repeat, after the last fixes

On separate machines there are nine: a coordinator and its spare, two stores, four workers and the clients'. Between them are
10 ms of round trip, 5 ms of jitter and 0.5% of loss. One schedule of five minutes cuts power, pauses, partitions both ways
and one way, slows the stores' disks and replaces the coordinator. It ends with every machine losing power, and only the
stores keeping their disks.

| Where | Commit | Seed | Statements | Faults noted | Verdict |
|---|---|---|--:|--:|---|
| Nine machines | 84558a5 | 21 | 2,427 | 23 | **Failed**: one load, the last finding above |
| One machine, two rounds | 1137e65 | 101 | 2,421 | 49 | Kept |
| Nine machines | 1dab96a, the fix | 21 | 2,430 | 23 | Kept |
| Nine machines | 1dab96a | 22 | 2,631 | 23 | Kept |
| One machine, two rounds | 1dab96a | 201 | 2,171 | 49 | Kept |
| One machine, outages of up to 45 s | 1dab96a | 202 | 943 | 25 | Kept |
| One machine, slow stores, so that workers keep copies | 1dab96a | 203 | 643 | 25 | Kept |
| One machine, three stores, six workers and 16 clients | 1dab96a | 204 | 2,203 | 25 | Kept |

The intruders' tests passed on that commit too. Workers on the nine machines peaked at 352 of their 384 MiB.

So the first three runs on separate machines all failed, and the two since have passed. No run on one machine had met the
last finding: a client must leave while its commit is on the wire, and on loopback that is a very short time. It is rare even
with delay, so two passes say little about that fix. Its proof is a test in `catalog/tests` that stages the moment, and failed
with the same message before.

One Flight SQL statement of seed 22 took 86 s to learn that its coordinator had lost power. That is within the judge's 240 s.
It fits a first keepalive after 10 s that went unanswered, and Linux's 75 s until the next; we did not capture the packets.

## The second round

A new handshake, an allowance for each user on the coordinator, a watch for vanished clients, cancels inside calls, new
priorities, range joins and more scouts had all come since. The workload reached few of them, so it gained six reads: a range join, a join
on an `OR`, the first rows of each group, and one for each kind of scout. Half of the ledger's reads now send a scout too, which must see the
same version. We read their stages once to see that they do go those ways; the judge does not check that.

The record found nothing. Attacks by hand found four things, each now with a test that failed before.

| Finding | What changed |
|---|---|
| Of 300 results of 100,000 rows that one user read at full speed, 197 failed with 53300 at `--client-memory 2GiB` | [They take turns](one-user-too-many.md#the-coordinators-memory), and all finish |
| A result that had been read to its end stayed charged until its transaction block ended | Its portal lets go with the last row |
| Twelve `FULL JOIN`s on an `OR` held a coordinator's thread until we killed it, through `statement_timeout`. Each reader of a shared relation asked anew whether it could start, so each join multiplied the time | It is asked once in a walk. That query takes 0.03 s |
| `EXPLAIN` of 200 correlated subqueries ran for 4.3 s, past its timeout of 2 s | It gives way between rounds of stages |

| Attack | Outcome |
|---|---|
| Clients that read nothing for 400 s, on each protocol, or a byte a second | None was dropped, and each got its whole result |
| Clients cut off while idle, stalled or reading | All 18 outlasted 5 s and 12 s. Three of nine were given up for 20 s, which the documents had not said |
| 320 statements that were dropped, timed out, failed or finished | No charge was left |
| Six kinds of impostor at both stores' addresses for 10 s, during a query and an `INSERT` | Both were exact afterwards. No impostor heard more than 48 plain bytes at a time. A silent one that kept its sockets cost 52 s more |
| 46 calls with huge arguments, on the coordinator and on a worker | Each ended within 2 s under a timeout of 0.7 s; four of the functions do not exist |
| A query of 0.9 s among 100 clients that flood or cancel, as one user or five | 1.2 to 1.4 s |

The fault tests that had changed were as strict as before, but for one gap: the store's proxy had come to spare TLS's handshake, so nothing
broke one. A test now does.

| Where | Commit | Seed | Statements | Faults noted | Verdict |
|---|---|---|--:|--:|---|
| One machine | 8f9d0aa | 300 | 1,231 | 25 | Kept |
| One machine, two rounds | 7d0545f and the last two fixes | 301 | 2,576 | 49 | Kept |
| One machine, outages of up to 45 s | 7d0545f and the last two fixes | 302 | 1,015 | 25 | Kept |
| One machine, slow stores | 7d0545f and the last two fixes | 303 | 708 | 25 | Kept |
| One machine, three stores, six workers and 16 clients | 7d0545f and the last two fixes | 304 | 2,730 | 25 | Kept |
| One machine, 16 clients and `--client-memory 192MiB` | 7d0545f and the last two fixes | 305 | 1,547 | 25 | Kept |
| Nine machines | 7d0545f and the last two fixes | 31 | 2,833 | 23 | Kept |

### Its repeat, after the last fixes

All on 85b5f0e, each run once. The second run on nine machines also cut the clients off from the coordinator for 6 s.

| Where | Seed | Statements | Faults noted | Verdict |
|---|---|--:|--:|---|
| One machine, two rounds | 401 | 2,525 | 49 | Kept |
| One machine, outages of up to 45 s | 402 | 810 | 25 | Kept |
| One machine, slow stores | 403 | 494 | 25 | Kept |
| One machine, three stores, six workers and 16 clients | 404 | 2,337 | 25 | Kept |
| Nine machines | 41 | 2,531 | 23 | Kept |
| Nine machines | 42 | 2,474 | 23 | Kept |

Workers peaked at 230 of 256 MiB on one machine, and 349 of 384 on nine. The intruders' tests passed too.

The six new reads were completed 1,010 times, but they are short, so only 21 of those had an attempt retried or duplicated: 13 were the join on
an `OR`, and five were scouted. That is thin evidence for a fault inside a scout.

## Two mistakes of the check itself

**The two lanes of faults could wait for each other.** One held a cut of half of the workers until every statement had ended. The other held a
coordinator's pause until its successor had written, which by design takes that coordinator or most workers. The write failed with 58030 after 120 s.
Excusing the error would hide real hangs, and a lock between the lanes would lose the overlap. Waking the old coordinator early would
lose the test of its stale reads. So the workers' lane gives way after 10 s of overlap, and then repeats its fault with the same draws.

**We loosened the judge when the product was wrong.** A cancelled leader's thread ran for 7 s more, for a follower. We took that for right, and made the 5 s count from
a run's last follower (02bc444e). But the promise has no such exception. The judge is strict again, and [a cancel stops a shared run](reusing-work.md#sharing-a-run).

## After sharing, admission, slow workers, overflow and narrow shuffles changed

All runs used development builds on six busy cores, and each was made once. The later build is edfdee79 with 973f5bb7.

| Check | Build | Seed | Statements | Faults | Verdict |
|---|---|--:|--:|--:|---|
| The independent check, corrected as below | 26f41444 | 7701 | 3,658 | 116 | **Broken**: one 53300 after a wait of 0.3 s, 11 s after half of the workers had gone. edfdee79 refuses none so early |
| The same, with three stores | Later | 7702 | 3,889 | 129 | Kept |
| `scripts/check-promises`: every node | Later | 77100 for all four | 1,645 | 34 | Kept |
| Handover | Later | | 3,903 | 35 | Kept |
| Exchange | Later | | 1,087 | 68 | Kept |
| Exchange on S3 | Later | | 1,097 | 70 | **Failed**: 15 workers "exited by themselves" |

That failure is the watcher's. It took up to 21 s for one look, which begins by listing the bucket, and the judge allows 5 s between a process's last sighting and its kill.
The coordinator's log shows that each of the 15 connections ended only after its kill had been ordered.

Joins of 3 million orders with 5 million events were harmed in the scans, the join or the next stage, and compared with DuckDB. All on 26f41444:

| Cluster | Faults | Queries | Wrong, failed or hung |
|---|---|--:|--:|
| 60 workers | Up to half killed or paused; some made slow and others then killed; cancels | 64 | 0 |
| 64 workers, three quarters of the events on one key | Up to half killed or paused as the join begins. A debugger showed a forwarder at work in the second series only | 46 and 67 | 0 |
| 4 workers with `--spill-limit 64MiB`, three stores | As the first, and a store paused, also with a worker killed | 37 | 0 |
| 4 workers with `--spill-limit 32MiB`, S3 | Kills, pauses and slowness | 12 | 0 |

Some queries ended before their fault came. No worker passed its 256 MiB, cancelled threads went within 0.1 s, and nothing was left.

The scheduler's simulation sets no time limits, roles' memory or teams' weights. With each of those added, for 199 seeds of five kinds, it found
[a runaway that closed its line](admission.md#the-rest). Two seeds passed their deadline because a role could run only one attempt; both were still finishing tasks.

**The independent check left clocks wrong for ever,** and a coordinator no longer starts beside one that is a minute off. In the corrected copy they still stay wrong,
until a coordinator says that it waits for that reason, and only if that is true. The judge is unchanged. This is the patch to its `world.py`:

```diff
@@ class Node:
-        self.seen = {}
+        self.seen, self.ahead_s = {}, 0
@@
     def set_clock(self, ahead_s):
+        self.ahead_s = ahead_s
@@ def read_log(self, node):
+            if b"clock and the first store's agree" in text and abs(node.ahead_s - self.stores[0].ahead_s) >= 60:
+                self.recorder.note("clocks set", node=node.name)
+                node.set_clock(0)
+                self.stores[0].set_clock(0)
             for line in filter(NOTABLE.search, text.decode(errors="replace").splitlines()):
```

## After volumes, refills and fuller disks

The independent check ran with that patch, on development builds with workers of 384 MiB, and five cores of a machine whose load was 100. Each run was made once.

| Stores | Build | Seed | Statements | Faults | Verdict |
|---|---|--:|--:|--:|---|
| Four of ours | An earlier one, by mistake, without 8f6b0057 | 7711 | 3,833 | 126 | Kept |
| Four of ours | 606a0d86 | 7712 | 3,732 | 123 | Kept |
| S3 | 606a0d86 | 7713 | 2,538 | 104 | **Broken**: the start from the bucket alone waited for an operator, and we ended the run after 8 minutes of that. [Fixed](volumes-as-witnesses.md#options) |
| S3 | With that fix | 7714 | 3,472 | 124 | **Broken** (U1): 224 refusals with 57P03 |
| S3 | The same, and the patch below | 7715 | 3,395 | 125 | Kept |

All 224 were new logins at a coordinator that had handed over, from 1.4 s after its successor served. The manual has said since 48acf75e that those are refused, so that clients try their next host.
The check's clients did that only after 57P01. The judge is unchanged, and this is the patch to `wire.py`:

```diff
@@ class Postgres:
-            raise ended if ended.outcome == "error" and ended.state != "57P01" else Unreachable(ended.message)
+            is_leaving = ended.state == "57P01" or ended.state == "57P03" and "has taken over" in ended.message
+            raise ended if ended.outcome == "error" and not is_leaving else Unreachable(ended.message)
```

The check has no slow disks, and puts no bucket back. These were staged by hand:

| Fault | Outcome |
|---|---|
| A bucket goes back, and a lone coordinator's volume is kept, empty or an old copy. Or its standby was dead during the commit | It refuses or waits |
| The standby was paused during the commit, or a listed worker that died before it returns | **Served**: vw1 and vw2, [since fixed](followers.md) |
| An upgrade from 8cf62db8 after a stop or a crash, then a crash of every node, and 35 s with no worker | Exact, with no command. `/demand` showed only its one figure |
| Ten refills beside writes, drops and reads, each followed within 0.5 s by a restart of the store, a neighbour or the coordinator, or another new disk | Exact, and no error but from the coordinator's restart |
| A neighbour is dead for 30 s of a refill | A read and a write waited, and were exact |
| SIGTERM to two to four of five workers during overflow, six times | Exact, with nothing computed again |
| A spill of 76 MiB beside a shuffle that fills 161 of 200 MiB, with the store paused for 20 s | It waited, and was exact. A cancel ended the wait in 0.05 s |
| Two workers with `--spill-limit 200MiB` run a task that writes 9.5 million UUIDs to an exchange and then computes for minutes. Another query sorts 1.1 million rows | **The sort failed** with 53100 after 116 s. At 8cf62db8 it took 6 s. [Since fixed](saving-only-what-will-not-fit.md#only-finished-tasks-borrow) |

## Trino's protocol, tried from outside

The protocol of ea862aef was read, and tried with Trino's Python client and plain HTTP. Each fault below has a test in `tests/clients/test_trino_sessions.py` that failed before its fix.

| Tried | Found | Now |
|---|---|---|
| `START TRANSACTION`, `INSERT` and `ROLLBACK` on a Python connection with autocommit, which ignores the transaction's id | **The row was saved, and `ROLLBACK` succeeded** | `COMMIT` and `ROLLBACK` outside a transaction fail with `NOT_IN_TRANSACTION` |
| `CREATE TABLE AS` with `pg_temp` as the schema, or first on the search path | **It succeeded, and the table was gone** | Refused, by the check that jobs have |
| A handover behind a load balancer that checks only the port | **The old coordinator never left**, since the successor's own pages kept its port open, and it dropped every new statement | The port lingers only for the statements and transactions that it passed on |
| A page fetched with a token that had signed out | Served | 401 |
| `pg_terminate_backend` between a write's `POST` and its first `GET` | It returned true, and the write ran | The write is cancelled |
| A new password between a commit and its last page | 401, which did not say that the write may have been saved | It says so |
| `SET LOCAL` of a setting that the headers also carry | Lost at the next statement | Kept |

These held: writes that are posted and never confirmed, also behind `WITH`, `EXECUTE` and `SUBMIT JOB`; read-only, repeatable, failed and conflicting transactions; renames, rollbacks and deletes under an open result;
users who are dropped, made again or demoted, and roles revoked, between two requests; policies and masks with reuse on, by login, `X-Trino-User` and role; no counts in a protected reader's `stats`; time limits; no password in the
trail or the log; 90 odd values and zones; and the coordinator's memory with values of up to 200 kB in each row, which was within 20 MiB of that for PostgreSQL's protocol.

After the fixes, eight clients wrote, ran transactions, cancelled writes at random moments and read 300,000 rows, through a balancer that lost 4% of the answers. Three runs of 100 to 120 s had 10 handovers,
3 killed and 2 paused coordinators, 11 wiped workers and 377 lost answers. All 1,286 acknowledged writes were saved once, none of 928 refused or rolled back was saved, and of 390 in doubt 10 were saved whole and the rest not at all.
No transaction was torn. 172 reads had each key once, and 19 ended in an error. An earlier run found the coordinator that never left, and a later one of 70 s on e655618f found nothing.

Left as they are: a column whose zone differs from row to row arrives with the right instants, but in the session's zone. The trail shows success for a query whose value the protocol then cannot carry. A write goes on after its connection is lost, as in Trino, and the manual now says so.

## Version 0.5.0

Someone who wrote none of the product ran the independent check on release builds of ed4581c3 and of 38a508af, and [repeated it](#the-repeat-at-ce04fa2a) after the last fix.
No run found a wrong answer, a lost write or a leak. **Three found that a cancel can take over 10 s during a handover:** ho1 and ho2 [are open](open-bugs.md#availability).

### What is promised, and what these runs cover

[The manual lists the promises](../docs/promises.md). *Plain* is the independent check. *Jobs* is its record of jobs and reuse. *Extended* is the plain one with the clients and faults in the last rows.

| Promises | Covered by | Not covered here |
|---|---|---|
| One version, exact or an error, failing workers and coordinators, cancels, memory, saved is saved | Plain | |
| Transactions, conflicts, loads, exports, clean-up, clocks, passwords, revocations, the trail | Plain | `FOR UPDATE`, flipped bits in tables, full stores |
| Old and empty disks | Plain and jobs, on our stores | Backups, drills, moves and upgrades |
| Jobs, resuming, reuse, refreshes, time travel, maintenance, a store that stays away | Jobs | |
| Handovers interrupt nothing, and a standby takes over | All three | A handover to another build |
| Followers | Only in that coordinators lose their volumes on S3, and the cluster starts from the bucket | A bucket that goes back |
| Trino's protocol: whole results, repeated pages, a change that is posted twice, cancels | Extended: 5,979 statements ended well | Its dialect, its transactions, and clients that stop asking |
| Results from workers are whole, or fail beside a worker's fault | Extended: 208 came from workers | TLS. Any worker's fault, up to 5 s earlier, excuses a failure |
| Policies and masks hold, also beside an administrator's reusable results. A changed policy binds the next read | Extended: 831 answers against DuckDB, and 2,129 reads of a policy that keeps changing | Writes, column grants, and what plans or errors give away |
| Kept bounds never skip a row | Extended: 3,562 lookups in files with false statistics, which are replaced under the same name and size | Attached catalogs. Whether anything was skipped |
| Slow workers cost only time | Extended: 26 times, workers ran for 5 ms of every 100, for 15 s | How soon they are left out |
| Overload refuses a query only after half of its time limit | Extended: 80 more clients for 20 s, and 1,997 refusals | Weights, floors and budgets |
| Single sign-on, attached catalogs, Delta Lake, the meaning of SQL, hostile input, speed | | Only their own tests hold these |

Seven lies were planted in the record of seed 7723, against the new clients and the rule for 57P03, and the judge found each.

### Every run

Each was made once, on four to fourteen cores of a machine whose load was 20 to 135. The extended check's workers have 448 MiB, which `--result-port` needs. A first start of 7723 with 256 had no workers, and was stopped.

| Check | Stores | Build | Seed | Statements | Faults | Verdict |
|---|---|---|--:|--:|--:|---|
| Plain | Two of ours | ed4581c3 | 7721 | 5,518 | 126 | Kept |
| Plain | S3 | ed4581c3 | 7722 | 3,636 | 119 | Kept |
| Extended | Two of ours | ed4581c3 | 7723 | 8,828 | 111 | Kept |
| Jobs | Four of ours | ed4581c3 | 7724 | 5,076 | 58 | Kept |
| Jobs | S3 | ed4581c3 | 7725 | 2,415 | 59 | Kept |
| Extended | S3 | ed4581c3 | 7726 | 5,195 | 100 | Kept |
| Extended, with no fault of a coordinator and no wrong disk | Two of ours | ed4581c3 | 7727 | 10,480 | 97 | Kept |
| Extended, with only SIGTERM | Two of ours | ed4581c3 | 7728 | 7,040 | 67 | **Broken** (D56): ho1, 10.1 s |
| Extended, with no standby, and without the last scenes of wrong disks | Two of ours | ed4581c3 | 7729 | 10,021 | 109 | **Broken** (B5, D54): see below |
| Jobs | Three of ours | ed4581c3 | 7730 | 9,516 | 66 | Kept |
| Plain | Two of ours | 38a508af | 7741 | 5,774 | 129 | **Broken** (D56): ho1, 11.2 s |
| Plain | S3 | 38a508af | 7742 | 4,055 | 131 | Kept. It drew no handover |
| Extended | Two of ours | 38a508af | 7743 | 8,175 | 115 | Kept |
| Extended | S3 | 38a508af | 7744 | 6,066 | 89 | **Broken** (D58): the check's error, below |
| Jobs | S3 | 38a508af | 7745 | 2,896 | 59 | Kept |
| Jobs | Four of ours | 38a508af | 7746 | 4,606 | 54 | Kept |
| Extended, with that error mended | S3 | 38a508af | 7748 | 6,413 | 98 | **Broken** (D56): ho2, 13.9 s |

- **ho1.** A session was passed on to the successor, and ran an endless query. Its client logged in at the same address to call `pg_cancel_backend`, and got 57P03 until `OVERDUE` in `handover.rs`, 12 s, had passed.
  A shorter `OVERDUE` might mend it, and was not tried.
- **ho2.** A statement was posted over Trino's protocol during a drain. Its first page came 15 s later, from the successor, and until then the client had no address at which to cancel. The cancel then took 0.01 s.
- **7729's read that never ended** was its client's crash. ADBC's Go runtime found a bad pointer in `ReadPartition`, and the coordinator logged the query as finished.
- **7729's 53300** came after 0.87 s in the queue, with no attempt, to a statement whose random time limit of at most 3 s the check had not recorded. So that refusal cannot be judged. Later runs record every limit.
- **7744's 34 files** were in a table that automatic maintenance compacted 0.7 s after the check's last `expire_versions`. That leaves two versions, where the check assumes one.

| Other runs | Build | Seed | Outcome |
|---|---|--:|---|
| The referee's `faults` on S3, 27 schedules | ed4581c3 | 7733 | Passed. No login timed out among the storm's 9,106 queries |
| The same | 38a508af | 7747 | Passed, with 8,946 |
| The cases of bugs since a3f88f76 | Both | | 122 passed and kn2 failed. Two need earlier builds, and were skipped |
| The cases of earlier bugs | ed4581c3 | | 661 passed. n4, r10 and r14 failed as before, and so did the next three |
| m19 | | | It passed its limit of 90 s at a load of about 110. At a load of 20 to 50 the case takes 37 s, as with a build from before this version's last changes |
| n13 | | | Its control read a file under `/dev/shm`, and `crossdock up` opens nothing under `/dev`. It passes with its files elsewhere |
| c1 | | | Its build of the Rust tests took over 600 s, so it tested nothing |

### The patches to the check

The patch for clocks is the one above. The one for 57P03 is now stricter: a client tries its next host, but records the refusal, and the judge demands a handover for each. All 531 had one.

```diff
@@ record.py
 class Recorder:
+    latest = None
     def __init__(self, folder, name):
+        Recorder.latest = self
@@ wire.py, which also imports Recorder
-            raise ended if ended.outcome == "error" and ended.state != "57P01" else Unreachable(ended.message)
+            if ended.state == "57P03":
+                Recorder.latest.note("turned away", host=host, since=self.since, message=ended.message)
+            raise ended if ended.outcome == "error" and ended.state not in ("57P01", "57P03") else Unreachable(ended.message)
@@ judge.py, and in the lists of checks of both judges
+def refusals_follow_a_handover(history):
+    for note in history.events["turned away"]:
+        node, named = history.run.addresses[note.host], re.search(r"Connect to ([\d.]+)\S*, which has taken over", note.message)
+        if not any(reign.node == node != successor.node == history.run.addresses.get(named and named[1])
+                   and term.at < successor.at < note.at + LAG_S and term.at < note.at and note.since < term.until
+                   for term in history.faults_on(node, "term") for reign, successor in zip(history.reigns, history.reigns[1:])):
+            yield "U1 D49", "57P03 without a handover", f"{node} at {note.at:.2f}: {note.message}"
@@ scenes.py, def what_is_left, only for seed 7748
         self.examine()
+        for table in self.tables():
+            self.sql(f"ALTER TABLE {table['name']} SET (maintenance = 'off')")
```

Someone else [has read the patches](#the-repeat-at-ce04fa2a). Nobody but its author has reviewed the extended check.

### The repeat at ce04fa2a

Someone who wrote neither the last fix, to [the memory ceiling](the-memory-ceiling.md), nor the patches ran the check on its release build. Each run was made once, on six cores, at a load of 40 to 70.

| Check | Stores | Seed | Statements | Faults | Highest peak of a worker | Verdict |
|---|---|--:|--:|--:|--:|---|
| Plain | Two of ours | 7761 | 5,864 | 130 | 241 of 256 MiB | Kept |
| Extended | S3 | 7762 | 7,114 | 90 | 408 of 448 MiB | **Broken** (B5, D50): a client crashed, as in 7729 |

ADBC's Go runtime again aborted in `ReadPartition`. One read has no end, its client recorded nothing more, and the coordinator logged it as finished with all 150,000 rows.
Each run drew only one SIGTERM of a coordinator, so ho1 and ho2 stay open.

- **The fix, as read.** An allocation that waits still gets a victim, put off only by patrols during which an attempt ends. No way to wait for ever was found.
  The ceiling still relies on its margin, 12 MiB of 256, for code beyond 44 MiB, for stacks, which can hide in the room of code that was given up, and for I/O threads.
  Those never wait, and now cost no victim while every attempt keeps to its share and none waits. No run passed the budget.
- **The patches.** Turning maintenance off leaves the demand the same. The one for clocks is looser only as the manual is: it sets them once a coordinator rightly refuses to start.
  The one for 57P03 is **looser than the original,** which allowed no such refusal. It demands a real handover, but does not bound how long refusals last, and the manual does not mention them.
- **`is_excused` in `feature_checks.py` allows more than the manual,** which lets a result fail only if a worker that sends it is lost. For parts read at once, any worker's fault counts, even before anything is sent.
  So does a pause or cut of any length. Any error without a SQLSTATE passes, and 53000 and 42704 pass beside a coordinator's end too. It excuses no wrong row, and its XX001 is as documented.

### Workers that were still busy, at 084df81f

The referee once said so, after it had killed the coordinator during a large export on S3. **We could not repeat it, and its cause is still unknown.**

The referee does not look for tasks. A worker is busy if it uses over 50 ms of CPU, or moves 250 kB, during a sleep of 0.5 s, however long that sleep really takes.
It keeps looking until the disks are clean. After a killed export that is some 45 s, since the work is kept for adoption. So, by its code, the message can have two causes that need no task:

- Two busy looks in a row at any time in those 45 s. The allocator gives pages back then, and at the end the copies are deleted.
- One busy first look, and a listing of the bucket so slow that the second begins after 5 s.

A copy of the referee with the same limits also noted each worker's threads and their CPU. It killed the coordinator of ed4581c3 beside 20 clients, on S3 and at a load of about 100.

| Export | Seed | Kills | Looks | Busy | With a task's thread |
|---|--:|--:|--:|--:|--:|
| Of 3 million orders, in 0.4 s | 7731 | 12 | 76 | 0 | 0 |
| Of 30 million, in 11 s over slow links | 7732 | 6 | 461 | 0 | 0 |

In the second, no worker used over 20 ms or moved over 12 kB in a look. The CPU went to the runtime, the watchdog, the cache, the copies and the allocator's thread.
No task ran on in these 18 kills. 084df81f itself was not run again.
