# Results that wait for their turn fail with 53300 after 30 s

Broken promise. Fixed.

**How it showed.** Five of twelve did, when their clients paused or the store was away.

**Cause.** The limit was meant for a waiter whose own cursors hold the room, but applied to all.

**Fix.** A result gives up only if its own session holds another's room, or no result holds any.

**Cost.** A client that leaves results unread on some connections while it waits on another now waits for ever, not 30 s.

**Test.** `a_result_waits_for_other_sessions_however_long_but_not_for_its_own` in `crates/coordinator/src/allowance.rs`

**Found by** the outside review of 5eb2023.
