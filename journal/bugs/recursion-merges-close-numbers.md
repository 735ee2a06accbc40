# A recursion's numbers that differ only after 16 places are taken for one

Wrong answer. Fixed.

**How it showed.** From the seeds `'0'` and `'1e-20'`, cast from text, with the step `x + 1`, `count(DISTINCT x)` was 4 where PostgreSQL has 6. Joins merged such numbers too,
`WHERE x - last > 1e-25` ended a converging recursion early, and an `INSERT` cut their digits.

**Cause.** Every recursion was assumed to hold stored quotients beside new ones, and [those are compared in 16 places](stored-quotient-differs-from-the-same-quotient.md).
And any arithmetic in its step, even a sum, was assumed to add places that may be rounded.

**Fix.** A recursion that reads no stored number of 16 places is compared, subtracted and grouped in all its places.
Only a product, a quotient, a power or a float now allows rounding, so a recursion that only adds is stored whole or refused.

**What that left.** A recursion that reads a plain `numeric` column is still compared, subtracted and grouped in 16 places. It may pass on `ratio`, `a` and `b`, and then `ratio = a / b` must hold.
Nothing in a row tells a stored quotient from a number that was meant.

**What was tried.** At first such a recursion was grouped in all its places too, if its step computed each row from the last. A tester showed that a step can reach another seed:
from a stored 1 and a stored third, `x / 3` gave two groups for a third. That takes only everyday numbers, so that part was undone.

In 1,560 combinations of seeds, steps and uses, most of them chosen to differ after 16 places, the answers that differ from PostgreSQL's went from 325 to 182, and none of these became wrong.
Nearly all that are left are of this kind.

**Cost.** A recursion that adds up numbers of over 16 places fails with 22003 where its result must have only 16: in a table, an export or a Flight result.
If they were cast from text, it also fails beside a plain `numeric`, as the cast alone does. That was so in 42 of the combinations. Grouping by all places is slower, and was not timed.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). Every recursion is compared in all its places.

**Test.** `tests/test_numbers.py::test_a_recursion_from_a_plain_numeric_is_compared_in_all_its_places`

**Found by** a tester of an earlier fix.
