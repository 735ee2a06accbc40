# A lock that a crashed thread holds stops the worker's heartbeats

Hang. Fixed.

**How it showed.** By reading the code.

**Cause.** Each heartbeat lists the copies under a lock that attempts take too. If one crashed there, its report was never sent, and the
task was not blamed.

**Fix.** The control thread waits 50 ms for that lock, and otherwise does without until the next heartbeat.

**Test.** `a_heartbeat_does_not_wait_for_a_lock_that_a_crashed_thread_holds` in `crates/exchange/src/copies.rs`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
