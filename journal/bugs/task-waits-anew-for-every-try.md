# Beside endless queries, a task that has had trouble waits for over ten minutes

Hang. Fixed.

**How it showed.** In about one of 15,000 seeds of the simulation that spares nobody.

**Cause.** A task that claims a worker may stop the attempts that began after it started to wait. But its wait began anew whenever an attempt failed,
so each of its four tries on a broken worker waited out ever longer turns of the endless queries. And a claim was dropped whenever its worker was
in doubt for a moment. Beside a worker that kept restarting, it never reached the deadline at which it preempts.

**Fix.** A task keeps its seniority until it is preempted itself. A claim stays while its worker is silent or cut off, and moves or lapses as usual.

**Cost.** If the claimed worker is really gone, the task waits until another has room, or for up to 20 s.

**Test.** The simulation's `a_task_that_fails_keeps_its_place_before_endless_ones` and
`a_claim_reaches_its_deadline_on_a_worker_that_goes_in_and_out_of_doubt`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
