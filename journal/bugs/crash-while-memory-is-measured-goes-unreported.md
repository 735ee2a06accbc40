# An attempt that crashes while it measures memory is not blamed, and its worker dies

Hang. Fixed.

**How it showed.** On a busy machine, the test of a task that crashes its workers waited for ever. One worker had died 5 s after its signal without a
word, so the task had been blamed only once. Aborting a busy attempt at random moments did that once in 1,780 times.

**Cause.** Every thread's allocations pass the memory ceiling, under one lock, and the watchdog takes that lock on each round. If the crashed thread
held it, or a lock of jemalloc's that a measurement needs, nobody could report the crash.

**Fix.** Only attempts wait on that lock. Other threads try it in turn with a look at whether an attempt has crashed, and then do without it for the
moment that is left before the restart. Which lock it was is inferred: the log only shows that the watchdog fell silent.
Of 8,231 aborts since, every one was reported.

**Test.** `a_crash_while_memory_is_measured_holds_up_neither_the_watchdog_nor_the_report` in `crates/worker/src/memory/ceiling.rs`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
