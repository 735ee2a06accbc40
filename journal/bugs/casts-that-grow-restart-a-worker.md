# A cast to an array or to `jsonb` restarts a worker

Broken promise. Fixed.

**How it showed.** 8 MB of text cast to `text[]`, or a million times `1e400` cast to `jsonb`, restarted a worker of 256 MiB.

**Cause.** Calls took room for their results, and casts did not.

**Fix.** `cast/growth.rs` bounds a cast from its operand, by the commas or the exponents in it. `jsonb_pretty` is bounded by
its indentation too. The test of the ceiling's last
resort had used such a cast. It now gives the worker a library that hoards memory, and asserts the same.

**Test.** `tests/test_wide_and_uneven.py::test_a_conversion_that_grows_is_answered_or_refused_without_a_restart`.

**Found by** the outside review of 5eb2023.
