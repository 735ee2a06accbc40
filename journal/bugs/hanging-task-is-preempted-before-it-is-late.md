# A task that hangs on one worker is started there again for ever

Hang. Fixed.

**How it showed.** In one of a million seeds of the simulation with partial faults. A task hung on a worker whose uploads never end, and took turns there
with an endless one, ten seconds each.

**Cause.** A stalled attempt counted against its worker only once it was also late, and it was always preempted just before. Having stalled, it earned
no protection from that either.

**Fix.** An attempt that is preempted while it is stalled counts against its worker, so its task prefers another.

**Test.** The simulation's `a_task_that_is_preempted_while_it_hangs_goes_to_another_worker`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
