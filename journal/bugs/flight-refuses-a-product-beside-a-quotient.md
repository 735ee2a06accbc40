# Flight refuses a product that stands beside a quotient

Needless failure, and a regression. Fixed.

**How it showed.** With 1.000000001 in a plain `numeric`, `CASE WHEN v > 1 THEN v * v ELSE v / 2 END` failed over Flight with 22003, though `v * v` alone arrived rounded (f2e).
So did `coalesce`, and a `UNION ALL` with an average.

**Cause.** [To keep it from being stored rounded](product-is-rounded-without-a-word.md), a product that becomes inexact in type is marked as given digits are. Flight could not tell the two marks apart.
The same change lost another rule: a difference of products that nearly cancel was too small for Flight, where it had arrived as zero.

**Fix.** The mark's last spare bit says that only products made it, and Flight rounds those. A sum of products has an exactness of its own, which Flight may round to zero. Tables refuse both as before.

**Cost.** None. A value with both kinds of mark counts as given in all its places.

**Test.** `tests/test_given_digits.py::test_flight_rounds_a_product_beside_a_quotient_but_no_given_digit`, `test_flight_rounds_products_that_cancel_to_zero_but_not_a_tiny_one`

**Found by** the outside test of fixes after b27f5502.
