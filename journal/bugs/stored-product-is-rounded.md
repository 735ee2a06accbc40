# A product or a sum that is stored differs in its 16th place

Wrong answer. Documented. A product [is now refused](product-is-rounded-without-a-word.md).

**How it showed.** With 1.000000001 in a plain `numeric`, `SET v = v * v` stores 1.000000002, where PostgreSQL stores 1.000000002000000001.
Text with more places loses them too, if it is cast and then goes through a recursion or is added to a quotient.
`1 - exp(-50.0)` was stored as 0.9999999999999999 even in a `numeric(38, 16)`, where PostgreSQL stores 1.

**Cause.** The column has 16 places. The sum is moved on purpose, so that [it still differs from its larger term](stored-quotient-differs-from-the-same-quotient.md).

**Fix.** A column that is declared with 16 places now rounds the exact form, as a cast does, and is compared with a formula as that would be stored in it.

A recursion that only passes on, adds or subtracts given numbers now ends in a cast of text, so it refuses to round what the cast alone would refuse. The number can still be shown whole,
but comparing it with a plain `numeric` now fails, as it does without a recursion. [Telling its numbers apart](recursion-merges-close-numbers.md) has a page of its own.
One that multiplies or divides in any column of 16 places is rounded as before. Nothing in its result tells the digits that were given from those that compounding or a float's noise made.

A plain `numeric` cannot hold PostgreSQL's value, so only another neighbour or an error is left:

- If the sum were stored as 1, `v = 1 - exp(x)` would be false for it, or else true for a 1 that somebody wrote. Both lose or add rows, which is worse than the last digit.
- Where such products were refused, [the ninth `balance = balance * 1.05` failed](plain-numeric-refuses-computed-values.md). No rule can spare that and refuse `v * v`:
  the second day of `balance * 1.000136986` is a product of two given numbers too, and has 18 places.

**What was tried.** Two rules for products were built, and both were taken out:

- A product no longer counted as a quotient, so that storing it had to be exact. From 19.99, the fifteenth `SET v = v * 1.1` failed. And `v * v` was still rounded, since it already has the column's type.
- A product of two plain numerics was computed whole, and failed in just the rows where 16 places would lose a digit. That refused `v * v` and spared `v * 1.1`.
  But with a rate of 0.0375, the fourth `SET v = v * (1 + rate)` failed. So did the first `INSERT ... SELECT amount * rate` where the rate was a stored quotient, as an exchange rate often is.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). An inexact value is rounded once, when it is stored, and is that number from then on. That is a limit of Iceberg's decimal.

**Test.** `tests/test_numbers.py::test_an_inexact_value_is_stored_rounded_and_is_then_another_number`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
