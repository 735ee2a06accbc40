# A clock that was wrong at the start dates tokens for ever

Broken promise (k4b), a regression of 189b63bb. Fixed.

**How it showed.** A coordinator started two days off, and its clock was put right. After a restart, a fresh token was dead or lasted three days. After 16 sign-outs, every new token of that user got 401.

**Cause.** `clock::steady` began at the wrong time, and followed only the jumps between two confirmations by a store. The correction came before the first.

**Fix.** The first confirmation sets it. So does a vote in which the workers side with the stores, so most clusters issue no token by the wrong clock.

**Cost.** A token from before either keeps its wrong date, and so does its sign-out. While neither has happened, a standby takes the wrong time over, so that tokens outlast a handover.

**Test.** The two tests in `tests/test_clocks.py` whose names have `though_the_clock_was_wrong`.

**Found by** the outside test of [that fix](wrong-clock-expires-tokens.md).
