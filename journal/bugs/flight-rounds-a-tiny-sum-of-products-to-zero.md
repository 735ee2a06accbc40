# Flight sends a tiny sum of products as zero

Wrong answer (k1c). Open.

**How it showed.** With 0.000000001234 in a plain `numeric`, `t * t` fails over Flight with 22003. But `sum(t * t)`, `t * t + t * t` and `t * t + 0` arrive as 0, though nothing cancels. dbe78dcf refused them, and a3f88f76 sent 0.

**Cause.** [A sum of products may be rounded to zero](flight-refuses-a-product-beside-a-quotient.md), since its terms may cancel. Its type cannot tell whether they did.

**Why it stays.** The manual of a3f88f76 documents this answer: a product of a plain `numeric` column and a fraction is inexact, and a sum of inexact terms "is rounded even to zero".
So each fix breaks documented behaviour. That is a choice, and neither fix was built:

- Without the exemption of `SumOfProducts` from `is_tiny`, in `cast/numeric.rs`, these sums fail. So does a balance of products that nearly cancel, as it did at dbe78dcf.
- A mark on each sum whose terms had both signs would tell the two apart. A value's mark has no spare bit, and every aggregate would have to carry it.

The manual now says what happens. `crossdock-exact-numeric: true` gives every digit.

**Test.** `tests/known_issues/test_values.py::test_flight_refuses_a_tiny_sum_of_positive_products` is expected to fail.

**Found by** the outside test of a7c98394.
