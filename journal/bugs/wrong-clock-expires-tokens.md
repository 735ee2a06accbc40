# A wrong clock expires tokens, and fails Flight statements in a handover

Broken promise (kn63, and the tokens of kn60). Fixed.

**How it showed.** `promises handover` recorded a Flight statement that failed with 28P01. It had logged in just before a handover to a coordinator
whose clock was a week ahead. The judge was then taught to excuse that.

**Cause.** A token holds the time at which it ends, and each coordinator compared that with its own time of day.

**Fix.** Tokens age by `clock::steady`. It counts elapsed time, and follows a jump only if a store's clock has made the same one. The lease carries it,
so a standby has the serving coordinator's. The judge has no excuse for 28P01 any more.

**Other designs.** The store's time alone would let one wrong store expire every token. The vote that dates commits (`clock::now`) has only two opinions
in a process that started with a wrong clock. Elapsed time alone would leave out the time for which a machine was suspended.

**Cost.** After a suspension, a token can outlast its day until a store next answers. Tokens can still end early if two clocks make the same jump, or if
every coordinator stops and the next one starts with another time.

**Test.** `tests/test_clocks.py::test_a_token_outlasts_one_wrong_clock_and_a_handover`

**Found by** the project's check of the promises. The outside review of a3f88f76 found the excuse.
