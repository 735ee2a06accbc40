# A query's last attempt is preempted an instant too soon

Broken promise. Fixed.

**How it showed.** One seed in a million of the simulation with partial faults stopped an attempt that had run for exactly two
seconds. It only cost that work.

**Cause.** Evening out took an attempt for long from two seconds on, and every other rule only after that.

**Fix.** It uses the same comparison.

**Test.** `crates/scheduler/tests/scheduler/simulation/mod.rs`, `a_querys_last_attempt_is_not_preempted_before_it_is_long`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
