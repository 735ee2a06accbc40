# `max` over a long recursion takes quadratic time

Hang. Fixed.

**How it showed.** `max(depth)` over 10,000 chains of 3,000 links ran for over a minute. It had taken under a second.

**Cause.** [To end cycles](limit-does-not-end-a-recursion.md), its `UNION ALL` had become `UNION`. Once the rows seen no longer fit in memory, each round read them all from a spill.

**Fix.** Such a recursion forgets its rows at that point, and goes on as the `UNION ALL` that was written.

**Cost.** It no longer ends a cycle that it meets after that. It still hashes its rows until then. A recursion in a plan has a new field.

**Test.** `tests/test_long_inputs.py::test_a_recursion_whose_duplicates_do_not_matter_is_not_read_again_in_each_round`

**Found by** a tester of an earlier fix.
