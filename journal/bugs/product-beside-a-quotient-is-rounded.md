# A product is rounded if a quotient could have been its factor

Wrong answer (j1d). Fixed, since [only a declared scale rounds](../only-a-declared-scale-rounds.md).

**How it showed.** `balance * coalesce(rate, 1 / 3.0)` is rounded to 16 places, where `balance * rate` is refused.

**Cause.** A short exact value beside a quotient carries no mark, so its product counts as a quotient's.

**A fix was undone.** 52534fdc marked such values. It refused ordinary statements, such as a table of `qty * coalesce(fx, 1 / inverse)`, and stopped the refresh of views that a3f88f76 had made (k7d).
A fix must first give such a column the places that its exact products need.

**Weighed later, and not built.** Each of these still refuses statements that the manual of a3f88f76 promises to round:

- A type could carry the scale of its exact branches, so that a new column gets their product's places. Existing tables have only 16, so their `INSERT` would fail. Two plain factors need 32, which leaves six digits before the point.
- `x * coalesce(y, q)` could become `coalesce(x * y, x * q)`. That misses subqueries, and with declared scales it refuses the quotient's rows too.
- Only values of plain columns could be marked. That leaves declared scales as they are, and still stops old views whose rate is a stored quotient.

**Test.** `tests/test_given_digits.py::test_a_product_of_given_digits_is_not_rounded_though_a_quotient_could_have_been_its_factor`

**Found by** the outside test of the core at dbe78dcf.
