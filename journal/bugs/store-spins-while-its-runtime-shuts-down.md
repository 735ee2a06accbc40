# A store can spin for ever while its runtime shuts down

Hang. Fixed.

**How it showed.** A test of the coordinator never ended, and used up all of CI's time.

**Cause.** The loop that accepts connections also awaited `JoinSet::join_next`, which answers `None` at once for an empty set.
Once the runtime had cancelled the store's two background tasks, the loop never yielded again. It also swallowed a panic of either
task.

**Fix.** The branch matches only `Some`. Both tasks are now `essential`, so a panic stops the node. No other `join_next` is
awaited in that way.

**Test.** `crates/store/tests/store/shutdown.rs`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
