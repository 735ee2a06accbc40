# The simulation

**Decision.** The scheduler is a state machine with no I/O and no clock. Tests run the real one in a simulated cluster, with
faults drawn from a seed, and a checker that sees only its events and commands. We plant defects to show that this can fail.

## Why not only real processes

The races that matter are rare orders of events: a success that arrives after its duplicate's, on a worker that was dropped,
for a query that was just cancelled. A fault run on real processes takes ten minutes and injects some forty faults, and what
it finds cannot be replayed.

| Option | Verdict |
|---|---|
| Real processes alone | Kept beside it, since only they have sockets, disks and signals |
| The whole coordinator and workers on a simulated async runtime | Not built. Attempts are real threads that block, and every library would have to use that runtime |
| A model in a specification language | Not built. It checks the model, and the mistakes below were all in the code's details |
| The real scheduler, and a simple world around it | Chosen |

The price is that the coordinator's glue and the worker are outside it. They have scripted tests of their own, and they are
where a planted defect was missed.

## What a run does

A seed picks 1 to 40 workers and up to 29 queries. Every 200th has 600 workers, 300 queries and stages of up to 3,000 tasks.
Workers crash, pause, slow down, drain, lose their disk, and are cut off from the store or the coordinator, one way or both.
In half of the runs messages are also repeated and overtake each other. In a third the coordinator pauses. Some tasks need
more memory, divide by zero or kill their workers, and a quarter of the queries are cancelled.

The checks: a task has one winner, and a stage is made of winners; nothing is deleted while it is needed; what is useless is
stopped in the same step; no worker is granted more than it has; a query fails only for a flaw of its own; and after the
faults stop, every query ends and nothing is left but what lost attempts wrote, which is the sweeper's.

CI runs 3,000 seeds in 43 CPU seconds. That is 20 million events, with 82,000 attempts started for a lost worker and 10,000
successes that came after the winner's. The test fails if any of 15 such situations never arose. Once we ran 60,000 seeds, and
all passed. `SEED=n` replays one: seed 0, with 600 workers, printed the same trace in three processes.

## Faults that last

Those faults are all or nothing, and they pass, so the simulation missed every hang that needs a worker to stay half alive. A second
kind of run harms up to half of 2 to 16 workers for good: disks and uploads hang, keys are wrong, workers flap, peers and stores are lost together.
Besides, any two workers may be cut off from each other, one may be larger, a second store may be lost, and one user's tasks may never
end. Those are cancelled only when every other query has ended, and each must end well within ten minutes,
not counting the time during which the winner of some long task was running. A third kind spares nobody: the endless queries belong to the
users of the finite ones, and the large worker may be among the harmed.

CI runs 3,000 of each. A million take about an hour of CPU:

    FIRST_SEED=1000000 SEEDS=1000000 cargo test --release -p crossdock-scheduler --test scheduler every_finite_query

## Planted defects

`scripts/plant-defects` changes the source, runs the tests and puts the source back. For the first ten it runs only the
simulation.

| Defect | Caught by |
|---|---|
| Accept a late attempt | "is a second winner" |
| Delete a stage that is still read | "was deleted while still needed" |
| Let the losers run on | "was not stopped" |
| Reuse an attempt's name | "the name was used twice" |
| End a `LIMIT` on rows that are not the first | "ended short of rows" |
| Forget the task that waited for a dead worker | "no progress, long after the last fault" |
| Never give up a silent worker | "no progress, long after the last fault" |
| Grant more memory than there is | "has no memory" |
| Convict a task on its second death | "did not deserve" |
| Retry a failure on the same broken worker | "did not deserve" |
| Give readers a loser's output | `an_original_that_reports_after_its_duplicate_is_never_read` |
| Sweep a successor's spool | `a_sweep_never_touches_a_later_epoch` |
| Sweep a live query's spool | **Missed** by the coordinator's tests, which seldom outlasted a sweep. Now `a_sweep_spares_a_live_query` |
| End a result at a task that has no winner yet | Eight of the coordinator's tests |
| Skip the checksum | `a_changed_byte_anywhere_is_an_error` and two more |
| Skip the count of rows | `a_piece_must_hold_exactly_what_it_claims` |
| Renew a lease on any answer | `old_leases_renew_nothing_and_the_next_registration_hears_of_no_old_attempt` |
| Run on without a lease | The same. It hung on both of these, so it now has a time limit |
| Commit after being replaced | `a_successor_has_every_table_and_value_and_its_predecessor_commits_nothing` |

Seed 0 or seed 1 found each of the ten.

## What it found, and what it did not

Two thousand seeds passed for as long as the world had no way to pause the coordinator. With that one new fault, seed 2037
failed an innocent query for [our own stall](leases-and-failure-detection.md#when-the-fault-is-ours), and once that was
mended seed 2623 showed [retries used up in 30 ms](stragglers-and-poison-tasks.md#the-other-budgets). Twenty times the seeds
then found nothing more. New kinds of fault are worth more than new seeds.

It did not find the [wrong convictions](stragglers-and-poison-tasks.md#tasks-that-kill-their-workers) that real runs did,
because its victims are drawn at random and it never harms more than half of them.

## Pinned seeds go stale

When the world began to simulate copies cell by cell, it drew differently, and the pinned seeds became other runs. They all still
passed. We took the fixes out again as 25 defects, in one build that chose among them by an environment variable. The pinned seeds noticed
two, by chance and in another fix's test. The scripts noticed seven.

We then tried some 68,000 runs with two to four workers and the fault in question. None failed without a defect. That gave new seeds for
nine defects. Some of the others had shown once in a million seeds, so they got scripts, which do not depend on any draw. Each seed and script
below failed with its defect and passed without it. The world's draws have changed again since, so we gave up on seeds. They are kept as ordinary runs,
and every defect has a script. `scripts/plant-defects` has the eight that used to rely on seeds, and the scripts catch each.

| Defect | Seeds that spare nobody | Script |
|---|---|---|
| A machine that keeps hanging never sits out | 1013265, 1033584 | `machine_that_keeps_hanging_sits_out` |
| No query becomes overdue | 1006682, 1026623, 10538760 | `overdue_on_a_slow_worker` |
| Slow wins do not count against a worker | 3346274, 4019717 | The same |
| An overdue query gets no duplicate, or its turn ends with one task | None found | The same |
| Failures do not count against a worker | None found | `overdue_on_a_failing_worker` |
| A new worker is sound at once | 20070962, 20136127 | `overdue_on_a_restarting_worker` |
| An overdue query spares protected turns | 1019524, 1037067 | `overdue_query_cuts_a_protected_turn_short` |
| It waits through every long turn of the senior task | 1019524, 1022840 | `overdue_query_waits_through_one_long_turn` |
| Overdue queries take each other's turns | 1001403, 1009674 | `overdue_query_keeps_its_turn` |
| The only large worker gives no turn if it lags | None found | `overdue_on_the_only_large_worker` |
| One worker proves a task long | None found | `overdue_after_one_long_run` |
| A second outage causes no recomputation | None found | `lost_store_with_reads_far_apart` |
| The probes of a store do not join two outages | None found | `one_outage_with_tries_far_apart` |
| A preempted attempt's missing store does not count | None found | `preempted_attempt_misses_a_store` |
| A task waits anew for every try | None found | `failed_task_keeps_its_place` |
| A claim is dropped when its worker is in doubt | None found | `claim_outlasts_a_silence` |
| A claim spares its own query's attempts, or the checker demands that | 2038527, and 2130179 for the checker | `claim_preempts_its_own_query`, for the scheduler |
| Deaths never end a task | None found | `a_task_whose_workers_die_without_a_word_is_given_up_soon_unless_others_die_too` |
| A task that is preempted while it hangs returns there | None found | `preempted_while_it_hangs` |
| A damaged stage gives up its inputs | None found | `damaged_result_keeps_its_input` |
| A lost store's outputs are found singly | None found | `spool_on_a_lost_store` |
| An attempt of exactly two seconds is long | None found | `attempt_of_exactly_two_seconds` |

One defect is **missed** by these: counting a long run on a worker that is not sound as proof that the task is long. And none of
14,000 runs with a flapping worker and a harmed large one needed the world's excuse for a query whose only large worker keeps dying.

## What the scheduler costs

The time inside the scheduler, on one core, for three seeds with 600 workers and 300 queries. It leaves out decoding messages
and spelling out tasks. The machine was busy, at a load average of 146.

| Seed | Simulated seconds | Events | Reports among them | Seconds in the scheduler | Events a second |
|---|---|---|---|---|---|
| 0, three times | 84.5 | 730,627 | 185,959 | 0.87, 0.80, 0.78 | 840,000 to 930,000 |
| 200 | 75.8 | 723,487 | 234,280 | 1.08 | 670,000 |
| 400 | 66.1 | 526,594 | 127,593 | 0.64 | 830,000 |

A heartbeat takes 0.17 µs, a report with the start that follows it 2.3 to 2.7 µs, and a tick about 100 µs (medians). So it could
start some 350,000 tasks a second, and such a cluster keeps it about 1% busy. That is why one lock around it is enough, and
why we did not build a scheduler for each query.
