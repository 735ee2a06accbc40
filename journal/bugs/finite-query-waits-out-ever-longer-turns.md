# A query waits out the ever longer turns of endless ones

Hang. Partly fixed.

**How it showed.** In about one of 200,000 seeds of the simulation that spares nobody. One of two workers hangs or fails, and endless queries fill the other.
The finite query loses its slot a few times, or needs all of the well worker for several tasks, and each time waits about twice as long to get it.

**Cause.** A user's oldest attempt is safe for twice as long as its task has run before. That is what lets a long finite task end, and the scheduler cannot
tell such a task from an endless one.

**Fix.** An [overdue](finite-query-is-left-on-a-slow-worker.md) query may cut such a turn short. So that a stream of queries cannot keep a long finite task from
ever ending, one task in the cluster is spared, for a minute at first and twice as long each time that it has been stopped. A query waits through at most one
such turn of a task. The wait thus grows with how often the task was interrupted, and no longer with how long it happened to run before.

**Still open.** A finite task that itself takes minutes gets one or two turns of this kind, and from then on takes ever longer turns with the endless ones.
Beside twelve endless queries on four cores, a task of 40 s took 161 s, and one of 5 minutes took 26, where an equal share would give 16. An attempt cannot be suspended, and until one of them ends the tasks look alike,
so a scheduler that lets one of them run on for good has in some other run chosen an endless one. `statement_timeout` ends the endless queries.

**Test.** The script `overdue_query_cuts_a_protected_turn_short`, and the simulation's `a_query_ends_in_time_though_endless_ones_have_had_long_turns`.
For what is open, `tests/known_issues/test_scheduling.py::test_a_long_task_ends_in_time_beside_endless_ones`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
