# A Rust test that hangs uses up all of CI's time, and leaves no evidence

Hang. Fixed.

**How it showed.** CI was stopped after 90 minutes, with no stack to show why.

**Cause.** `cargo test` has no time limit, and runs a program's tests in one process.

**Fix.** Each test gets a process and five minutes, at first from a script of ours and now from cargo-nextest ([the test loop](../the-test-loop.md)).

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
