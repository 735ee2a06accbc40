# Flight sends a tiny sum of products as zero

Wrong answer (k1c). Fixed.

**How it showed.** With 0.000000001234 in a plain `numeric`, `t * t` failed over Flight with 22003. But `sum(t * t)`, `t * t + t * t` and `t * t + 0` arrived as 0, though nothing cancels. dbe78dcf refused them, and a3f88f76 sent 0.

**Cause.** [A sum of products may be rounded to zero](flight-refuses-a-product-beside-a-quotient.md), since its terms may cancel. Its type cannot tell whether they did.

**Fix.** A sum is marked if one of its terms would be refused by itself. Arithmetic and `sum` pass the mark on, also in partial states. A marked sum must keep five digits.
One marked term suffices, so the order of the terms changes nothing.

**Cost.** The manual of a3f88f76 documented the zero. A sum that cancels nearly to zero is refused if it also has a tiny term. Each sum of products reads its terms' scales once more, which was not measured.

**Wrong guess.** A value's mark was thought to have no spare bit, but one of its codes was unused. To mark the sums whose terms had both signs would have slowed ordinary rows.

**Test.** `tests/test_given_digits.py::test_flight_refuses_a_tiny_sum_of_tiny_products_but_rounds_one_that_cancels`

**Found by** the outside test of a7c98394.
