# Open bugs

The bugs that are open, or of which a part is left. [bugs](bugs) has the history of those that were fixed. Tests are in `tests/known_issues`. An open id that names no test has either an older
expected failure there, or none yet.

## Lost data

| Id | What happens | State |
|---|---|---|
| kn9 | A crash loses the audit trail's last 5 s and the statements in flight. A stop waits only 2 s for it, and an outage drops what passes 64 MiB | Partly fixed. Left: events that are no commit, such as reads and logins, after a lost folder, a power cut or a long outage. `test_open_access.py` |
| vw1 | A standby that was paused or cut off during a commit serves a bucket that was put back to before it, until the listed volume that knows better returns | Open, and [argued](volumes-as-witnesses.md#why-it-is-safe). `test_open_witnesses.py` |
| vw2 | So does any coordinator, once the workers that the old root lists are back, if they died before that commit | The same |

## Wrong answers

| Id | What happens | State |
|---|---|---|
| kn17 | Other engines may misread files that earlier versions wrote. Structs loaded with another table's field ids must be loaded again | Partly fixed. Left: files that an earlier build has rewritten already, which [nothing can recognise](first-lines-of-csv.md#structs-that-were-loaded-with-foreign-ids) |
| kn25 | A version's date can be wrong if all clocks were, or another tool wrote it. Old changes of columns have no date. `FOR TIMESTAMP AS OF` then picks wrongly | An assumption: [two clocks are not wrong alike](one-clock.md). Left: old changes of columns, and those in attached catalogs. A time beside one could be refused, which is not built |

## Security

| Id | What happens | State |
|---|---|---|
| kn28 | A secret in a plain string, a comment or a quoted name enters the history and the trail. The log has the text of every `INSERT` | Partly fixed. Left: names, and bare words in comments. `test_open_sharing.py` |
| kn30 | A replaced coordinator that is cut off lets a dropped user, or an old password, list and cancel queries. For a second it runs queries, whose state and counts show in `system.queries` | Partly fixed. Left: listing and cancelling the user's own queries |
| kn31 | A query's time, `max_scanned_mib` and join order hint at a view's hidden rows. Shared results tell what others have asked. Errors tell whether a table exists | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn32 | Signing out does not revoke a token. A plain S3 client's requests can be replayed for 15 minutes. A stranger can use up a port's connections, or stop the coordinator by forwarding one store's address to another | Partly fixed. Left: the replay, floods, and an address that is forwarded during a start |

## Crashes, leaks and hangs

| Id | What happens | State |
|---|---|---|
| kn36 | Coordinators and stores have no ceiling on memory. After 32 abandoned steps the coordinator restarts itself, and fails everybody's queries | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| ov1 | The output of running tasks can take the spills' half of `--spill-limit`, and no save frees it. Another query's spill waits for those tasks, and fails with 53100 after 2 minutes (a regression of d2ca1f5f) | Open, with no test: [the recipe](checking-the-promises.md#after-volumes-refills-and-fuller-disks). Only committed output should borrow that half, but a worker does not know who won |
| op5 | A file that a store's disk cannot read counts as an outage, and not as damage | Partly fixed. Left: an unreadable folder. A fix was undone. `test_open_disks.py` |
| kn35 | In a soak the coordinator went from 165 to 204 threads. Never explained | Open |
| kn37 | A column of lists whose few huge values lie together restarts the worker, and with it other queries' attempts. So does a cancel during one pass over a huge value | Partly fixed. Left: the lists were not tried |
| kn38 | A task that has its worker killed by the kernel costs 33 to 100 restarts | Partly fixed by 4d536345. `test_open_restarts.py` |
| kn39 | A stalled node's file stays for ever if it comes an hour late, or after 256 writes and a new coordinator | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn40 | Files stay after a commit in doubt to another catalog, or a write there during which the coordinator stops (on our stores, together with them) | Open |
| kn41 | Without the right to list uploads, those of a killed worker stay. An upgrade that is given up leaves its copies | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn42 | Seen once, never explained: a worker ended without a word under the fuzzer | Open |
| kn43 | Seen once, never explained: two metadata files outlasted their dropped table. The causes of a leftover `COPY` file and a leftover upload were only inferred | Open |
| kn44 | Nothing looks for damage in copies that no query reads, and other tools get a copy's bytes unchecked | Partly fixed. Left: nothing looks for damage in the background |
| kn45 | `LIMIT`, `EXISTS` or `IN` does not end some correlated recursions round a cycle | Partly fixed. Left: over 1,000 outer rows, several readers, `LIMIT` by a key, and conditions on windows. `test_queries.py` |
| kn46 | Every commit waits for the second store. Every statement and login waits for the first. No coordinator starts or takes over without all stores | Open |
| kn47 | While the second store is away, reads and logins stop once most workers have restarted. `recover` does not help | Partly fixed. Left: it takes `recover`. `test_outages.py` |
| kn48 | If a second store goes before its neighbour has caught up, writes wait for both | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn49 | If the coordinator is lost with half of the workers, as with one of two machines, writes wait for an operator | Open, and [argued](waits-that-safety-needs.md) |
| kn50 | After the stores restart, one worker that is gone for good keeps the coordinator from starting until `recover` | Open, and [argued](waits-that-safety-needs.md) |
| kn51 | Beside endless tasks, a long task starts over again and again, and takes many times as long. Moved from KI to NH by e443337d | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn52 | A client waits two hours after the coordinator's machine loses power | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn53 | Before Linux 6.15, a vanished client that had stopped reading holds its query for 4 minutes. A cut of over 10 s can count as vanishing | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn54 | A user's slow readers hold up that user's other large results, or fail them with 53300 | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |

## Other broken promises

| Id | What happens | State |
|---|---|---|
| kn55 | A row past a `LIMIT`, or one that a join drops, can fail the query | Partly fixed. Left: joins, keys, partitioned windows and large inputs. `test_queries.py` |
| kn58 | Needless refusals: a correlated `WITH` read twice, `ALL TABLES IN SCHEMA` when attached, a `void` partition field, a renamed column's old name. A filter does not shorten an inferred listing | Partly fixed. Left: some correlated `WITH` queries, and the listing |
| kn60 | After a coordinator's clock was ahead, Spark cannot expire versions, and times are refused. A clock that jumps expires tokens | An assumption: [two clocks are not wrong alike](one-clock.md) |
| kn61 | Statements fail with 57P01 when one of several stores returns old, or one of the first two empty. If the first loses its disk after a withdrawal, only a restore starts the cluster. A result whose client has rows can fail with XX001. Workers' copies are not synced | Open |
| kn62 | A cancel can overtake its statement, comes after buffered rows, and waits for a paused node. An administrator cannot cancel for others while the first store is away. A cancelled write can be resumed if the workers that recorded that are lost with the coordinator. Leases trust clocks across a suspend | Partly fixed. Left: all but the cancelled read that could be resumed |
| kn64 | A standby had to write after "up to half" of the workers died with the coordinator, and now "under half". The check of promises mends the workers' fault after 10 s if a successor waits | `tests/test_needed_waits.py` demands the wait |
| kn65 | Tests that a lost worker is given up were replaced by tests of `recover`. Tests of a store's outage now log in beforehand | `tests/test_needed_waits.py` demands the wait |
| kn68 | The judge allows any error without a SQLSTATE near a coordinator's death, stops the 60 s for any fault of a store or coordinator, and judges no coordinator's memory. CI leaves out `promises handover`, and the comparison of the grammar with PostgreSQL is `#[ignore]` | Partly fixed. Left: errors of `crossdock load` beside an old disk, and a commit that is undecided 2 s after a takeover |

## Found since ff99bbb2

Worst first.

| Id | What happens | State |
|---|---|---|
| t7d | A store that started on an unfinished copy later calls the sound file damaged (a regression) | Partly fixed. Left: a copy with a flipped bit, which is [an assumption](../docs/promises.md#assumptions) |

## Found since b27f5502

Worst first.

| Id | What happens | State |
|---|---|---|
| h3d | After a restore into a bucket, tables that were made after the backup keep their files | Open, `test_open_restores.py`. For a restored table, `expire_versions` names the later writes |
| f2d | A view of a3f88f76 over CSV that two delimiters fit fails after the upgrade (a regression of h2b's fix) | Fixed for the upgrade. Our own export of a value with a bar without a header needs `delimiter` |

## Found since dbe78dcf

Worst first.

| Id | What happens | State |
|---|---|---|
| k2i | Lengths inside structs are ignored | Fixed for new tables |
| k1f | A failed job's quoted names stay in the trail | Fixed. A statement that waited for its table still leaves them in the log, `test_logged_names.py` |
| j2n | On S3, an attached write cannot be resumed | Partly fixed. Left: a table that has changed or is being created. `test_open_attached.py` |
| j1g | A partition column's old name cannot be used again (with k6f) | Fixed, but for attached tables |
| k3g | Another tool cannot roll back or delete beside a value that passes its column's limit (a regression) | Fixed, but for removing only a delete file |
| j3f | A restore on new machines leaves later checkpoints | Open, `test_bucket_restores.py`. [A fix was undone](bugs/restore-leaves-later-checkpoints.md) |
| j3k | `/ready` is true though both copies of a file are missing | Open, `test_open_readiness.py` |
| ci1 | Seen once: a job lost its two finished tasks in the first of two failovers. Its answer was right | A cause is fixed by a4cf0b3c |

## Found since 8ec91400

| Id | What happens | State |
|---|---|---|
| m2i | A folder `y=unknown` under `y int` fails every query | Open, with an expected failure |
| m3d | SIGTERM of a lone coordinator gives writers no SQLSTATE | Open |
| n3a | A failed job with a quoted name loses its message (a regression of 5f1f2548) | Open. The fix stays, since the name leaked |
| n3c | The trail keeps quoted names of a failed `CREATE VIEW` | Open |

Fixes were written for m1j, m3a, m3b, m3d to m3f, m3h to m3j, k6a, k7c, j3f, j3k and op5. They were not merged, since no time was left to test them together.

## Found as the rules were tried

| Id | What happens | State |
|---|---|---|
| rv1 | Another session's `OPTIMIZE` fails a repair from a version with 40001, and a job cannot repair a busy table. | Open. Both are refusals that lose nothing, and the second is [the rule's cost](revisions-decide.md#what-it-costs) |
| tl4 | `recover` on a drill's stores in the wrong order says that they hold no cluster. A fork that goes back to a backup from before it is offered no `--restore-revision`, and after `--moved` waits for a worker that is running | Open |
| tl5 | If only earlier versions have served a cluster and its copy, and snapshots hide the copy, a coordinator cannot tell a list that mixes them from an upgrade. `recover` demands a choice, and believes it | Open |
| qu1 | An old table whose quotients were all short, or inside structs, refuses longer ones with 22003 until it is altered | Open |

## Found as Trino's dialect and other lakes were built

| Id | What happens | State |
|---|---|---|
| td1 | In Trino's dialect, 12 of 3,000 random expressions differ from Trino without a refusal. Among them are `json_query('')`, a time just before 1970, and maps whose entries are in another order under `DISTINCT` | Open. `tests/trino_dialect/cases` marks them with `~` |
| dl1 | The first query after a commit to a Delta table replays its whole log, and a table of over about 400,000 files is never cached | Open |
| vw3 | A bucket that is put back together with a snapshot of its only coordinator's volume is served, until a node that knows more connects | Open |

## No fix is asked for

| Id | What happens | State |
|---|---|---|
| kn33 | By default every reader may read a new location or attached catalog. After the upgrade, its writers may also update, delete and alter | Open |

## Found as policies and the console were tried

| Id | What happens | State |
|---|---|---|
| po1 | The order of rows tells the order of a masked column by which the table is sorted or partitioned. A user who may insert can then place probes among them | Open, and in the manual |
| po2 | `SET ROLE` sheds a restrictive policy of the user's other roles, as in PostgreSQL | Open, in the manual, and only read in the code |
| po3 | Under a policy the console has no progress or time left, and its list of queries shows the withheld CPU and bytes as 0 | Open |
| po4 | Saved queries, drafts and the history are only in one browser. The grid stops at 100,000 rows, and a download runs the query again | Open |
| po5 | In Trino's dialect, `UPDATE` cannot name a column that has capitals. The body of a `WITH FUNCTION` can name its caller's columns, as masked | Open |

## Also open

- r10 is the listing of kn58. r12, r15, r16 and r21 are fixed.
- What is left of kn34 and kn69: only the catalog's caches are tested against the allocator's count, and a worker that is short of memory does not give up footers.

## Unexplained sightings

- kn35, kn42 and kn43 above.
- An hour of `benchmarks/soak.py` at 52534fdc, with 60 clients, 13,000 small writes and 723 kills, failed: the coordinator went from 452 MiB in the middle third to 520 in the last.
  Every answer was exact, and threads, descriptors, disk and the other nodes stayed level. 0acee8cb fixes one cause, and no full hour has been run since. A soak of 40 minutes at 92426364 failed only because the coordinator's µs grew from 7,573 to 9,665.
- Two checks of promises at 8ec91400 were BROKEN: seed 9164704 (D58) and 9164705 (57P01 after a swapped disk). Only their logs suggest that the checker is at fault.
- The mix's p99 was 1.27 s in one round. A check of repeated pages saw 20 under load, where 15 are allowed.
- Workers that are all silent are given up after 12 s, where the promise says 5.
- Seen once under load: in `test_a_standby_serves_reads_after_…[2-a worker returns]` the standby took no write for 60 s. 64 more runs passed. Two clusters may have drawn the same addresses, which the harness now prevents.
- Seen once: a `TRUNCATE` that `ROLLBACK TO` had undone still caused 40001.
- Seen once, in a check of promises on S3 (seed 1090104): a cancel took 9 s to pass a draining coordinator, which breaks D56.
- Seen once each: a dbt snapshot with a quotient gains a false row, and a false warning of equality deletes. A stored `a / b * c` is rounded to its declared scale, and so differs from a fresh one, which would explain the first.
- Seen once: `test_exports.py::test_the_patterns_of_one_query_agree_about_a_file_that_another_program_changes[moved]` failed. Its output was not kept, and 40 more runs passed.
- Seen once each: a first `up` failed beside other `up`s, and `up --workers 1` served an old store though other workers' folders were kept.
- In runs of the check of promises: a client died once. In three runs a paused node exited, just as the shell that had started them ended.

## Open, with no expected failure

m3d, n3a, n3c, those under "Found as the rules were tried", and what is left of kn68. kn25, kn35, kn36, kn42 to kn44, kn52 and kn53.

## Fixes that no outside test has tried

The fixes that came of trying the eight rules, each of which has only its own test. Rule 1 was tried only with drills, and rule 6 not on buckets or in failovers.
The fixes of bl1 to bl3, ck1, cs1, ml1, rv1, tl2, tl3, up2, ci1, m3g, m1k, n1a, n1d and n1e.
tb5, tb11, kn69, op12, lk9, ru3, ru5, ex3, ex5 to ex7, t2a, t2e, op15, and those of t4a to t7f. k1b, k1d, k1f, k2k, k4a to k4d, k5b, k5d, k5g to k5i, k6a to k6c, and k6e.

## Tests that a checker found weaker

Since 8cf62db8:

- `test_disks_that_go_back_at_random_…` waits for `/ready` after a third store's disk, as the manual does. So it no longer harms a neighbour during that refill.
- `no_node_exits_by_itself` excuses an exit by any kill between two looks of the watcher, however far apart. That was 5 s.
- The check of the compose file's options now needs Helm, and is skipped with the chart's. `with_no_worker_left` no longer checks that its write shows as demand.

Since 5ccb913b:

- Two tests of the wide express lane went with it. Short scans that wait for the store had 12 attempts beside a job and 16 alone, on four cores. The new test has 4 and 12, and no store. The cost to cold scans is not measured here.
- `heavy_attempts_yield_their_cores_to_a_burst_but_not_to_a_flood` is now a test of `cores.rs`, which does not check that the work yields again after a flood.
- `large_queries_queue` needs two more steps for its fifth query to start, or the first takes the slot.
- `losing_every_worker_late_…_at_most_ten` and `work_at_risk_is_bounded` hold only for small outputs (a hundredth, in the first), since the save every five minutes was removed on purpose. A new test bounds the rest by starting over, plus 2%.
- `test_handover.py` expects 57P03 for later logins, on purpose, and is as strict about that. But for the last session that is passed on, it only checks that the port for cancels is open, and sends none.
- `test_a_copy_that_is_damaged_elsewhere_is_read_but_never_copied` scans until a read meets the damage, and is as strict. Later scans read no store, so it timed out in 3 of 9 runs. It now empties the caches
  between scans, and passed 18 of 18.
- No test has a flood of short queries raise a heavy attempt's priority in the kernel.
- The simulation of slow workers demands no verdict beside two throttled workers, where it took three, nor on a narrow link beside over eight late homes.
- The judge allows 53300 after half of a time limit. It takes the error's word that the query had not started, and does not ask whether workers were being lost.
- As strict as before: the exchange's tests of eviction, `an_append_is_freed_…` (the room is the same), and the scheduler's other edited scripts. In `enough_rows`, two more tasks start and are stopped.

Earlier:

- The test of k8c commits no `REVOKE`. Unchecked: the check of promises does not count `crossdock-oom-kills` as a spill file, and copies its record by pickling.
- `test_one_damaged_byte_on_a_worker_does_not_stop_the_cluster` now damages the checksum, and not the checkpoint.
- `steps_two_and_three` in `test_bucket_restores.py` repeats step 3 freely, and t3a's case of a backup beside a standby went with the manual's old steps.
- `test_rebuilt_clusters.py` restores an earlier backup after a fork only as a move. The tests of stores with wrong clocks are 50 s off, since no coordinator starts beside more.
- `a_tiny_share_changes_nothing` gives `array_agg` lists of one length, `saving_lets_an_output_pass_through_workers_…` waits up to 60 s for its bytes to be freed.
- The equality case of `test_erasure_leaves_no_bound_partition_or_key_in_any_file` needs `trust_statistics`: without it a key outlasts `OPTIMIZE ... WHERE`, with a warning.
  The test of skipping by `numeric`, and `scan_of` in `datafile`, trust statistics too.
- `test_values_past_limits.py` no longer covers our own tables. Two tests of tokens have a store confirm the clock's jump. In the check of the promises, a replacement lasts until the old coordinator stands by.
- The judge has two narrow excuses that dbe78dcf lacked, which a checker found justified. The expected failure of ci1 would also hide a job that always starts over in two failovers.
- Unchecked: the cases of st1 and st2 lost their controls, and `test_a_change_that_is_refused_after_its_withdrawal_may_have_been_saved` has another fault.

## Untried leads

- A store is still found silent now and then behind a very slow link: three times in one of ten runs on 48 workers.
- In a run of the faults beside a load of 150, two workers were left out as slow and had not returned after 75 s. Their cores were shared with other programs, so they may really have been slow.
- A quarter of the workers that are reclaimed with 30 s of notice, and 17 GB at each home, cost 11% of the tasks in the model.
- A handover once cut off the end of a slow Flight client's result. The log shows that its query had finished, so we infer a reset of the closed socket, which now stays open until the client has left. No test stages that.
- A slow disk under one of the first two stores still holds up all writes.
- A SQL function computes an argument that is not random wherever its body names it. A call in `FROM` says that the function does not exist. Revoking `EXECUTE` stops no running query.
- No test crosses time limits, roles' memory or teams' weights with workers' faults, and no cluster test reaches a forwarder.
- t7d has no safe automatic fix, but a command could take the checksums again.
- The commit simulation does not model a standby that remembers more than a restore gave up.
- Without `trust_statistics`, the coordinator holds up to eight whole delete files for each manifest, and does not count them.
- A store's failure while gathered rows are written surfaces at `RELEASE` or `SAVEPOINT`.
- A plain attached `DROP` now renames the table first, which is untried on Glue, Hive and Nessie.
- A failed rename's record may race a second such rename, and wipe the rights that were moved.
- JDBC, S3 and full disks under 300 queries. A handover during a result in parts. Adoption on 60 workers.
- The tests' shared cluster, and those that tests harm, run with reuse off, which is not the default.
- In docs/security.md: D76.
- A commit that has landed waits 2 minutes for its witness, and cannot be cancelled.
- Jobs past the limit of 1,000 queries may fail for good.
- An administrator's totals count a failed query whose epoch was never confirmed.
- `FENCING_TIMEOUT` and `MARK_TIMEOUT` ignore throttling.
- The last digit of 2 in 4,000 powers differs from PostgreSQL 17's.
- Delta's deletion vectors in a subfolder are missed under `**/*.parquet`.
- `ALTER TABLE` takes no struct or map type. A job that waits for a full queue may starve.
- Under `REPEATABLE READ`, `FOR VERSION AS OF 'main'` misses the transaction's own rollback. A restore over a store's folder leaves files that erasure misses.
