# A task that has its worker killed from outside costs 1,000 restarts

Broken promise. Fixed.

**How it showed.** All other queries suffered them. The task could also be duplicated onto the last worker for being slow. And the limit
counted attempts of every kind, so a task that had often waited for a store could be convicted by one death.

**Cause.** Deaths without a report were never held against a task, and only a count of all attempts bounded them.

**Fix.** Deaths are counted by themselves. After 3 a task gets no duplicate for being slow. After 24 it runs alone, with pauses, so the
tasks that shared its workers go free. It is given up after 8 more during which no other worker died, or after 100 in all.

The first version convicted innocent tasks in the simulation: a worker that keeps dying is always idle, and got the same task back. So
after 3 deaths a task avoids the hosts where it died, and goes to the worker that has lasted longest.

**Test.** `a_task_whose_workers_die_without_a_word_is_given_up_soon_unless_others_die_too` in `crates/scheduler/tests/scheduler/script.rs`,
and the script `suspect_is_not_duplicated`.

**Found by** the outside review of 5eb2023.

## Still open: 33 to 100 restarts

We tried running a task alone from its third death, with the verdict unchanged. That saves no restart. It also gives a whole worker to
every innocent task that a rolling restart meets three times, and five of the scheduler's scripts failed, `unlucky_task` and
`half_die_under_one_task` among them. The change was taken back.

Counting alone cannot go much lower. In `unlucky_task` an innocent task meets 15 deaths in a row while no other worker dies, and must
finish. The scheduler sees the same events for a guilty one. A fix needs evidence, such as the cgroup's count of kills for memory,
reported by the worker that starts next. That was not built. `tests/known_issues/test_open_restarts.py` shows the bug.
