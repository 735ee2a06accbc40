# Operator profiles

**Decision.** Every query is profiled. An attempt charges its time, I/O and memory to whichever operator is running, and
the coordinator adds up the profiles of the winners. `EXPLAIN ANALYZE`, `system.operators` and the console show the same sums.

## The problem

`EXPLAIN ANALYZE` had totals for each stage, and after the first exchange every column was `#3`. To learn why a query was
slow one needed `perf` on the workers, which tells of functions and not of a plan. Most of what the neighbouring entries
mend was found with this profile, the same day that it was written.

## Who is charged

| Option | Verdict |
|---|---|
| Counters inside each operator | Not built. Every operator and every future one must remember them, and the scan and the exchange live in other crates |
| Charge the growth of the attempt's totals at each switch of operator | Chosen. An attempt is one thread, and every operator's output already passes through one wrapper. No operator knows of it |
| The thread's CPU clock at each switch | Not built. It is a system call, twice for each batch and operator. The elapsed clock is not |

So "time" is elapsed time, less what was spent waiting for the network. On a crowded worker it exceeds the CPU time: at a load
of 60 on 32 cores, a stage of 2.4 CPU s showed 6.9 s. The shares stay right, and the stage's CPU time is printed beside them.

A profile is a flat list in the order of the fragment's nodes, so neither the plan nor the task needs an id for an operator.
Attempts that lose are left out, or a retry would double the rows.

## What a kept profile may hold

The audit trail first kept a slow query's plan as `EXPLAIN` prints it. That undid the masking of the SQL beside it: parameters, an `INSERT`'s values and marked secrets are all constants in a plan.

| Option | Verdict |
|---|---|
| Mask the known values in the text | Folding changes them: `upper($1)` is another string |
| Hide constants only if the SQL hides some | A view's text, or a subquery that was answered first, gives constants that no such test sees |
| Describe each stage twice, once without constants | Every short query would pay for what only slow ones keep |
| Mask every quoted string | Long names are cut in the middle of a string, so quotes do not pair |
| Cut each line at its first constant | Chosen. What comes before it is unambiguous, and names the operator, its table and its keys |

Errors had the same hole, and can also quote a stored row, a line of a `COPY`, or a cursor's parameter. So the trail and the logs drop the message of every data exception, whatever the statement.

## The progress bar

It gave each round of stages half of what remained, however small the round was. It is now the work of finished tasks over
that of all stages, where the stages still to be planned are estimated from what is left of the plan. It never goes back.

| Shown at this share of the time | 10% | 25% | 50% | 75% | 90% |
|---|--:|--:|--:|--:|--:|
| Three tables joined and grouped, before | 50 | 52 | 76 | 83 | 85 |
| The same, after | 10 | 21 | 56 | 56 | 59 |
| The [main job](../docs/benchmarks.md), before | 15 | 27 | 48 | 52 | 64 |
| The same, after | 6 | 13 | 43 | 55 | 69 |
| TPC-DS 4, after | 5 | 7 | 13 | 21 | 95 |

One run each, on a busy machine. It no longer runs ahead, but it lags where the groups of an aggregation are overestimated. These figures were taken
before the estimate of a partial aggregation, which errs upward on purpose, was taken out of the sum.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### The figures

`EXPLAIN ANALYZE` runs a query and shows its stages, with a line of measurements under each operator.
`EXPLAIN (ANALYZE, FORMAT JSON)` gives the same as one document. Every query is profiled, so `system.operators` and the
console's query page have these figures for queries that are running or have ended, too.

| Figure | Meaning |
|---|---|
| rows, estimated | What the operator emitted in all tasks, and what the planner expected. A side of a join that is broadcast counts each time that it is read |
| time | Elapsed on the tasks' threads, without the operator's inputs. On a crowded worker it is more than the CPU time |
| waited | Blocked on the network, besides that |
| read | By a scan or from an earlier stage, before any filter |
| skipped | The scan's columns in row groups that statistics ruled out. Files ruled out while planning are not counted |
| memory, spilled | The most that one task reserved for it, and what all wrote to disk |

Only the attempt that won each task is counted. A query's `progress` is the share of its estimated work, in bytes, that
finished tasks have done.

### Profiles in the audit trail

For a query that took a second of time or of CPU, `system.audit.profile` keeps what `EXPLAIN ANALYZE` would have shown, with each operator's line cut at its first constant.
