# A running query's time left

**Decision.** It is the CPU to come, over the CPU a second that the query has lately had. A stage's tasks are priced at the mean of its
finished ones. Stages that have too few, or are not planned yet, are priced by their bytes at the query's own rate so far.
There is no estimate if that guess is over half of the sum, so a guess that is far too high can at most double it.
Nor is there one while a task is over three times its stage's mean, under a `LIMIT` that may end the scan, or for an adopted query.

`benchmarks/time_left.py` looks five times a second, and divides each estimate by the time that was really left.
These are eight queries of 7 to 50 s over 30 million orders: the reconciliation, skewed windows, distinct counts, a median and costly expressions.
They ran on four workers of one core, in the dev profile, on a machine that others kept busy.

| | Looks with an estimate | p10 | Median | p90 | Within a factor of two |
|---|---|---|---|---|---|
| Without the rule on large tasks | 28% | 0.31 | 0.91 | 1.93 | 65% |
| **With it** | 23% | 0.67 | 1.11 | 1.59 | 92% |

Without that rule, the estimate for a window over one hot key fell to nothing while the hot task ran on for 8 s. In that run the machine also stalled
for most of a minute during a plain scan, whose estimates were all off for that reason, so the rule earns only a part of the difference. No estimate foresees a change in the query's share.

**What is missing.** The reconciliation has no estimate until its scans have ended, since the join that follows is as large as they are, and is only a guess until then.
A group for every order never got one. The median got three estimates, all over ten times too low, probably because its stage's small tasks ended first.
The cost of the same plan's last run would mend that, and has not been tried.
