# Rounding to the places that a column gives shows other zeros

Wrong answer. Fixed.

**How it showed.** `round(amount, decimals)` showed 10.50 as `11.00` where `decimals` was 0, and as `10.50` where it was 3.

**Cause.** The result has the scale of `amount`. It got an exact form only if `amount` had one.

**Fix.** It always gets one.

**Test.** `tests/expressions.txt`

**Found by** a developer, with a fuzzer.
