# A query waits out the ever longer turns of endless ones

Hang. A stated limit.

**How it showed.** In about one of 200,000 seeds of the simulation that spares nobody. One of two workers hangs or fails, and endless queries fill the other.
The finite query loses its slot a few times, or needs all of the well worker for several tasks, and each time waits about twice as long to get it.

**Cause.** A user's oldest attempt is safe for twice as long as its task has run before. That is what lets a long finite task end, and the scheduler cannot
tell such a task from an endless one.

**Fix.** An [overdue](finite-query-is-left-on-a-slow-worker.md) query may cut such a turn short. So that a stream of queries cannot keep a long finite task from
ever ending, one task in the cluster is spared, for a minute at first and twice as long each time that it has been stopped. A query waits through at most one
such turn of a task. The wait thus grows with how often the task was interrupted, and no longer with how long it happened to run before.

**What stays.** A finite task that itself takes minutes looks like the endless ones, and takes ever longer turns with them.
[No rule can avoid that](../taking-turns.md#what-no-rule-can-do). That page also has the one rule that has since replaced those above.

**Test.** The script `overdue_query_cuts_a_protected_turn_short`, the simulation's `a_query_ends_in_time_though_endless_ones_have_had_long_turns`,
and `a_long_task_ends_and_loses_little_among_endless_ones_that_look_the_same`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
