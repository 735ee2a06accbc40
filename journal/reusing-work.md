# Reusing work

## The problem

Dashboards send the same queries again and again, while their tables take appends. A cache of results by text and table version would be emptied by
every append, and would miss every window that slides. Our files never change, so reuse can go by files instead.

All figures are from 3 million orders on four cores of a busy machine, and are CPU time. Expect a fifth of noise.

## Whole results

The key is a SHA-256 digest of the serialised plan and of the splits that statistics leave of each scan, with their delete files. Settings such as the zone, `now()`
and `current_user` are literals in the plan by then. Users share entries, so a fast hash would let one of them forge another's answer.
Keying by splits, and not by version, lets a result outlast the writes that its filters rule out. Over 10,000 files, which may not be listed before admission, it goes by version.

A `timetz` cast reads the clock on the worker, for a zone's present offset, although it is not marked volatile. A search for clocks in the engine found it. Such plans have no key.

## Sharing a run

| Option | Verdict |
|---|---|
| One run that outlasts a cancelled leader, and is stopped by the last follower | Built first (272f9ed1), and removed. It broke the promise that a cancelled query's tasks stop within 5 s: the check of promises saw a leader's threads 5.2 s after its cancel, and they could have run for hours, on its user's share |
| A hidden query runs on behalf of all | It would need limits, an owner and a profile of its own, and no check could tell whose tasks run. Not built |
| Hand the run over to a follower | It loses no time. But the spool is named by the leader's id, so a cancelled query's data would outlast its 60 s. Its plan's memory, its limits and its checkpoint's owner would have to move too. Not built |
| Let the run go on for 2 s | It spends two fifths of the promise's slack to save runs that are cheap to repeat. Not built |
| A queue of runs that have not started. Each query waits for the first, and a cancel stops that one | Built |

The price is time: a follower loses what it has waited. It cannot lose for ever, since it follows only queries that came before it. And so that the loss does not make it time out,
the second run in the queue starts once a follower has waited for a tenth of its limit. Starting each follower's own run would bring the stampede back. Only a query that needs nine tenths of its limit can still be failed by one cancel.
A timeout in the client is unknown to us.

Errors are never shared, since they may quote rows or come from the leader's limits.
Nobody follows another user's query that is still queued, or that user's crowd would be ahead of them.

## Partial aggregates

| Option | Verdict |
|---|---|
| A cache on each worker | Scales further, but every task is still scheduled, and hits depend on affinity. Not built |
| A union with one partial aggregate for each file | A plan as wide as the table. Not built |
| A scout with one more key, the split's number. The coordinator keeps the states, and they enter the plan as `Values` | Built. Faults, cancels and `EXPLAIN` are those of any scout |

A runtime filter from above the aggregate cannot thin the states, since the scout's plan ends at the aggregate.

I guessed that one more integer key would cost little. The first run of a grouped total took 10 to 20% more CPU, but that of a grand total twice as much (350 ms for 180).
So the operator aggregates each split's run of batches without the key. A first run now costs a grand total no more than without reuse (medians of 90 and 110 ms), and a grouped one up to 13% more.

An aggregate with too many groups wastes its scout. So one whose statistics do not promise few groups is tried only when it comes a second time, and a failure is remembered.

`benchmarks/dashboards.py`, CPU of all nodes for each of 50 queries, the first included, with an append before every fifth. Each row is the gain of the named part:

| Tile | Reuses | Off | On |
|---|---|---|---|
| Texts with other comments | Results | 90 ms | 2.8 ms |
| Pages of a ranking | Results, as pages | 73 ms | 6.4 ms |
| A sliding window | States | 164 ms | 31 ms |
| Totals of a whole table | Both | 344 ms | 12 ms |
| A grand total | Both | 111 ms | 9.6 ms |
| Totals of a join | Both | 292 ms | 11 ms |

The interactive mix gains far less: 13.9 ms became 9.5, over its first 1,880 queries. Its queries read a day or so each, and many come only once.
Grouping by the column of an equality, so that one scan serves every depot, is the next thing to try.

## The coordinator's own CPU

Its profile was flat: parsing 8%, cutting stages 8%, listing files 6%, waking threads 6%, and no larger part but the check of the epoch.
A kept plan is checked against the whole context of the binder, which is gathered anew, so nothing needs to be invalidated. With `result_cache` off and 30 clients:

| | A table of one row | The interactive mix |
|---|---|---|
| Before | 1.0 to 1.4 ms | 2.3 to 2.6 ms |
| Plans kept | 1.0 to 1.2 ms | 2.1 to 2.7 ms |
| Also syntax trees and lists of files, and small plans cut on the client's task | 0.5 to 0.8 ms | 1.3 to 1.7 ms |

I expected binding to be the largest part. By itself, keeping plans was lost in the noise. The three later changes were measured only together.

## What is left of the interactive mix

With reuse, a minute of the mix on 30 million orders still reads 2.0 GiB for the first time. Eight workers read only 6% more than one, so placement is not the cause.
This is a profile of 272f9ed1 on a very busy machine, which inflates whatever wakes a thread:

| | Share of all nodes' CPU |
|---|---|
| Tasks, of which about a third is zstd | 36% |
| Statements on the coordinator, with no large part | 22% |
| Control threads: heartbeats, ticks and starting tasks | 16% |
| Sending, fetching and caching those bytes | 13% |
| Filling the column cache | 8% |
| The store's requests, such as checks of the epoch | 4% |

So more reuse can win little here. Making Bloom filters for lookups was the largest named function, at 3%, and it waits for memory. Hashing a batch before inserting it gained nothing (12 ns a row either way).
Making no filters at all gave 14.4 ms a query for 14.6, in one run each, so they stay.

## The fuzzer

`tests/test_reuse_fuzz.py` caught all nine defects that `scripts/plant-defects reuse states page` plants: seven in the first sequence, one in the second, and a stale view in the sixth.
They were planted in one build, each behind a variable.

## Not done

`REFRESH` of an aggregate reuses states from memory, so after a restart it reads everything once.

## What a shared run must not hold

A review found two things of the leader's that held up others. The run kept its leader's place among a group's `max_queries` after a cancel, so each query now passes its own gates before it leads or follows.
And a run that waited for its leader's share of the clients' memory kept other users waiting, so it is no longer shared from then on.

## Slices

A dashboard for each depot sends the same aggregate with another `depot_id = ...`, so no state was ever reused. The equality's column is now one more key of the states.

| Question | Answer | Why |
|---|---|---|
| When? | At the third value that is asked of most of the row groups | By estimate, grouping every row costs about three filtered scans. Most days of the interactive mix are asked for only once or twice |
| Where? | One entry of the cache for each row group | The states are hundreds of times as many, and one entry for all would be copied at each append |
| What about `x / kind` where `kind = 1`? | Only if no expression can fail | The scout reads rows that the query excludes |
| And folders or attached tables? | No | We allowed them at first. A value that did not fit its declared type then failed queries that excluded its row |
| And joins? | No | Without its filter a join may multiply rows without bound |

A sliding window of one depot after another, in `benchmarks/dashboards.py`, takes 13.0 ms of CPU, against 38.2 without reuse. We did not time other thresholds.

## Refreshing from appended files

| Option | Verdict |
|---|---|
| Record each source's version, and compare snapshots | Not built. The old version may have expired, and every kind of commit would need a rule |
| Record a digest of the plan, the sources' files and the view's own files | Built. If the sources' first files still give that digest, the rest were appended. Any other change is a mismatch |

The price is that a compaction of a source or of the view, or another order of joins, costs one recomputation. The fuzzer compares a view of a join after each refresh.

`tests/test_reuse_fuzz_of_lakes.py` does the same for a folder, a registered table and an attached one, with DuckDB as a third opinion. Every third file has a
false maximum. Locations and catalogs are dropped, closed and trusted, rights are revoked, and `max_scanned_mib` comes and goes. While statistics are trusted,
answers are not judged: those queries are there to leave wrong rows in the caches.
Six sequences of 500 queries each found no fault.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### What is reused

| What is reused | When |
|---|---|
| A whole result, of up to 4 MiB | The plan is the same, and so are the row groups that it reads. Comments and aliases do not matter, nor do writes that its filters rule out |
| [A run in flight](../docs/reuse.md#sharing-a-run) | The same |
| A ranking | Pages after the first, as in `ORDER BY ... LIMIT 20 OFFSET 40`, are cut from one result, down to row 16,384 |
| Partial aggregates of each row group | `count`, `sum`, `avg`, `min`, `max` and `DISTINCT` over 4 to 20,000 row groups, with up to 100,000 groups in all of them together. Other tables of a join must be unchanged |
| The same, for every value of a column | An aggregate of one of the cluster's own tables is asked for a third value in `column = ...` or `IN (...)`. The column has up to 10,000 values, and no expression can fail on the other rows |
| A plan | The same user sends the same text and parameters, and it reads only the cluster's own tables and not the clock |

Under `max_scanned_mib` a query scans nothing for later ones: it uses no ranking, and partial aggregates only if all are there already.

`EXPLAIN ANALYZE` and the console say the same. Nothing that depends on `random()` or its kin is reused, and of the statements that write, only
`REFRESH MATERIALIZED VIEW` reuses anything.
Where SQL leaves a choice, as among ties or for a `LIMIT` without an order, a repeated query may get the earlier one.

All of it is in the coordinator's memory and none on a disk, so a new coordinator starts with nothing. It takes at most an eighth of
`--client-memory`, up to 512 MiB, and gives that back when clients need it. The least recently used goes first.
Partial aggregates that a query is using count towards its user's part of that memory. If there is no room, the query runs without them.

### Shared runs and refreshes

Identical queries wait for the run of the first of them. It is scheduled as that query's, so a team with a weight or a floor joins only its own runs.
If it fails, each runs by itself.

A cancel stops that run like any other. The next query then runs for the rest, which lose only the time that they have waited.
One cancel costs them at most a tenth of their time limit: with `statement_timeout = '60s'`, the next query starts its run too after a wait of 6 s, and the first result serves all.

If a view only filters, computes and joins, and its tables have only taken appends, `REFRESH` appends the rows that it has gained. That also works after a restart.
A table that has grown must be read once, and not by the side of an outer join that supplies nulls. A view that aggregates reuses partial aggregates instead.
If no table has changed, nothing is read or written. After anything else, such as a delete or a compaction, the view is recomputed.
Inside a transaction, or beside one that may change the view, a refresh with nothing to do still adds an empty version. Of two refreshes that overlap, the second to commit then conflicts.
