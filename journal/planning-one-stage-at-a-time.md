# Planning one stage at a time

## The problem

Whether to broadcast, which side to build, how many tasks to run and where a sort's ranges lie all depend on sizes.
Estimates of those are often wrong by a factor of a hundred after two joins. But every exchange is spooled and indexed
before anything reads it, so the real sizes are there for free when a stage ends.

## Options

1. **Plan everything, then patch it**, as Spark's adaptive execution does. Each adaptation is a rewrite rule that must
   undo a decision and keep every property that the rest of the plan relied on. We did not build this.
2. **Decide nothing early.** Keep the part of the query that has not started as a plain one-machine tree. Whenever a
   stage ends, walk it again from the leaves, and start whatever can start.

We chose the second. There is one piece of code for a join's strategy, and it cannot tell an estimate from a measurement
except by a flag. `EXPLAIN` runs the same walk, and pretends that each estimate came true. The price is a walk of the
remaining tree after each stage.

Two ideas keep it small:

- **A task runs the whole fragment, on a slice of some leaves and all of the others.** A broadcast is only a leaf that is
  not sliced, and a hot partition's split is only a finer slice. Operators know nothing of either.
- **Any flow can collapse to one task that reads everything.** That is the query's meaning on one machine, so it is both
  the short path for small queries and the oracle for tests.

## Decisions inside it

**The smaller side of a join runs first, already hashed.** If it turns out small it is broadcast and the large side never
moves. If not, its partitions are ready. Two whole tables start together, since there is nothing to learn.

**A sort needs no sampling pass.** Each task sorts its rows and reports the first key of each extent. Those fences are a
weighted sample of exactly the winners' rows, so the ranges are even and the same for every retry.
That did not scale, and [sampled ranges](sorting-by-ranges.md) have replaced it.

**A selective side filters the other before it moves,** by an ordinary semi join placed near the scan (343259c). Its keys come
from a finished stage, so the filter cannot be incomplete. With cost-based join order, that took TPC-H at scale 10 from 7.7 to
2.7 CPU s for query 17, from 17.3 to 6.7 for query 18, and from 16.1 to 7.4 for query 21 (a busy machine).

**Tests move below the exchange.** When all that is wanted of a column is `event_type = 'delivered'`, one bit travels instead
of a string.

**Tasks are about 96 MB of decoded rows,** which is what a lost worker costs for each core. An exchange costs producers times
consumers, so beyond twice the cluster's cores (or 512) tasks grow instead of multiplying. One wave of tasks left cores idle
behind the slowest, so middle-sized stages get up to three.

## How we know that it is right

`crates/planner/tests` makes random plans over awkward tables, cuts them for absurdly small clusters so that every strategy
is used, runs the tasks through the real operators and exchange, and compares with the same plan in one task. 28,000 seeds
have passed, and CI runs 2,000. [skew.md](skew.md) has the one bug that they found.
