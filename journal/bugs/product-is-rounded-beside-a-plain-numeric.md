# A product is rounded when it is compared with a plain `numeric`

Wrong answer. Fixed.

**How it showed.** With 1 in a plain `numeric` `x`, and 0.333333333333333333 in `p`, `x * p = v` held for a `v` of sixteen threes, and `x * p - v` was zero.
Some `IN` lists had escaped that, until they came to be [compared item by item](stored-quotient-is-missed-in-a-list.md).

**Cause.** `v` might hold that very product, [rounded when it was stored](stored-product-is-rounded.md), and must then equal it as it does in PostgreSQL. So the product was rounded to match.

**Fix.** A plain `numeric` refuses to round a product with a factor of over 16 places, so it cannot hold one. Such a product is now compared as it is.

**What that left.** `x * x` is rounded when it is stored, and so when it is compared. Nothing tells a stored product from the same 16 places that somebody wrote, so one of the two gets a wrong answer.
We keep `v = x * x` true after `SET v = x * x`. To cast a list to one type again would make `IN` miss such rows and disagree with `=`.
A product with a short factor, such as `x * 1.01`, is compared as it is, and so may differ from its stored copy.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). No comparison rounds.

**Test.** `tests/test_numbers.py::test_a_product_differs_from_its_first_16_places`

**Found by** a developer, with a fuzzer.
