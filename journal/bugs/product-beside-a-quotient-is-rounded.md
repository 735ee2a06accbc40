# A product of given digits is rounded because another row takes a quotient

Lost digits. Fixed.

**How it showed.** `SET balance = balance * coalesce(rate, 1 / 3.0)` rounded to 16 places in a row whose rate was 1.05, though `balance * rate` was refused.

**Cause.** [Only values of over 16 places](given-number-beside-a-quotient-is-rounded.md) were marked when their type became inexact. Two short values left no mark on their long product.

**Fix.** A short exact value gets a mark too, in a spare bit of its scale. A sum or a product of exact values alone is exact, and all its places count as given.
Rewriting the product into each branch was rejected, since that would not reach through a `UNION` or an aggregate.

**Cost.** A batch with such a value is copied once more by each operation. That was not measured. Statements that stored or exported such a product now need a `round`,
also `CREATE TABLE ... AS` and materialized views, as with `share * coalesce(a / b, 0.5)` for a `share` of 16 places. Flight results still round it.

**Test.** `test_a_product_is_rounded_only_in_the_rows_that_take_the_quotient` in `tests/test_given_digits.py`.

**Found by** the outside test of the core at dbe78dcf.
