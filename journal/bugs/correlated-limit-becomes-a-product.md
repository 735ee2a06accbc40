# A correlated limit whose condition divides becomes a product

Hang. Fixed.

**How it showed.** `(SELECT n FROM sorted WHERE n / k BETWEEN m AND m + 1 LIMIT 1)`, over a million rows for each of 50,000, went from 0.1 s to a timeout.

**Cause.** [To put off its errors](row-past-a-correlated-limit-fails.md), the condition was wrapped in a function. That hid a range, or an `OR` of keys, from the join planner.

**Fix.** A condition that reads the outer row is wrapped only if the rows that it searches are the outer row's own, or are estimated at no more than 1,000 before any filter.
At first a key beside it was enough too, and a second tester showed the same timeout with a key of three values.

**Cost.** In the other cases a row past the limit can fail again.

**Test.** `tests/test_long_inputs.py::test_a_correlated_limit_does_not_make_a_product_of_a_condition_that_might_fail`

**Found by** a tester of an earlier fix.
