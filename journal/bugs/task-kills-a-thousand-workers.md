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

## It still cost 33 to 100 restarts (kn38)

We tried running a task alone from its third death, with the verdict unchanged. That saves no restart. It also gives a whole worker to
every innocent task that a rolling restart meets three times, and five of the scheduler's scripts failed, `unlucky_task` and
`half_die_under_one_task` among them. The change was taken back.

Counting alone cannot go much lower. In `unlucky_task` an innocent task meets 15 deaths in a row while no other worker dies, and must
finish. The scheduler sees the same events for a guilty one. A fix needs evidence.

**Fix.** A worker keeps the kernel's count of kills for memory (`oom_kill` in `/proc/vmstat`) in its folder, and renews it within a second of a change.
If the next process finds a higher count in the same boot, it reports that its predecessor was killed. After 2 such reports a task runs alone.
After 2 more its query fails with 53200, which a job does not retry. They must come from two hosts if there are several, since one host may be short of memory whatever it runs.
A report is counted at the next death, so that makes 6 deaths. Deaths without a report have the same budget as before.

**Cost.** A worker reads `/proc/vmstat` once a second. A task that shared two such deaths runs alone until it ends.

**Left.** There is no evidence if another program does the killing, such as `systemd-oomd`, or if the worker comes back with another folder.
`tests/known_issues/test_open_restarts.py` shows that. A stage of many fatal tasks can cost more than 6 deaths, since each task is judged by itself.

**Test.** `tests/test_oom_kills.py`, and `a_task_whose_workers_the_kernel_kills_is_given_up_soon_unless_a_host_can_run_it` in the scheduler's scripts.
The first kills real workers, but supplies the kernel's counter itself. No test makes the kernel kill one.
