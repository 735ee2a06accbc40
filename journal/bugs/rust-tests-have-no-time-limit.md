# A Rust test that hangs uses up all of CI's time, and leaves no evidence

Hang. Fixed.

**How it showed.** CI was stopped after 90 minutes, with no stack to show why.

**Cause.** `cargo test` has no time limit, and runs a program's tests in one process.

**Fix.** `scripts/run-rust-tests` gives each test a process and five minutes, and prints the stacks of one that takes longer.
`cargo-nextest` does the same, but takes minutes to build on a new machine.

**Test.** `tests/test_harness.py::test_a_rust_test_that_hangs_fails_by_name_and_shows_its_stack`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
