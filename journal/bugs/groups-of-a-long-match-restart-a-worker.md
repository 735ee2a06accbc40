# Finding the groups of a long match restarts a worker

Crash. Fixed.

**How it showed.** `substring(s FROM '^(.*)(a|a.)(a*)(b?)$')` on a text of 14 MB restarted a worker of 256 MiB.

**Cause.** To divide a match among its groups, every place at which a part could end was listed, in eight bytes, and so was every
place at which the rest could begin. Both can be every byte of the text.

**Fix.** The places take a bit each, and only the last is kept where no other is needed.

**Test.** `tests/test_wide_and_uneven.py::test_the_groups_of_a_long_match_are_found_in_little_memory`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
