# A stored quotient minus the same quotient is not zero

Wrong answer. Documented.

**How it showed.** After `CREATE TABLE s AS SELECT a, b, a / b AS ratio ...`, `WHERE ratio - a / b <> 0` found nearly every row, though `ratio = a / b` held.
`coalesce(ratio, a / b)`, `ratio / 3` and `avg(ratio)` did not equal their recomputed twins. An Arrow client did not find a row by the value of
`a / b * c` that it had been given. `trunc(n / 7.0 * 7)` differed from its `floor`.

**Cause.** [Exact forms](numbers-too-small-to-hold-become-others.md) gave a new quotient 20 places, while a stored one has 16. Only a bare comparison
and `UNION` allowed for that.

**Fix.** One test, `is_beside_stored`, now decides for comparisons and subtractions. A difference is zero where the fixed forms are equal. `CASE`,
`coalesce` and their kin note that some rows may be stored ones. A constant with the places of the fixed form is compared with that.

A term below 10⁻¹⁶ then did not count beside such a column, so `v + exp(-50.0) > v` was false. Now the fixed form of a sum moves by one in its
last place if rounding left nothing of a term, and a column is compared exactly with a formula that reads it.

Two things are open. The text, a cast to a float, and a product of a stored quotient show that it has 16 places, as they would in a `numeric(38, 16)`
of PostgreSQL. And a plain `numeric` refuses the 20 places that a client was shown for a third. Each way out is worse:

- Without exact forms, or without them beside a plain `numeric`, `round(amount / 3 * 1e12, 6)` is wrong in digits that reports print, and a tiny share cannot be shown.
- A shown quotient cannot be told from a number that somebody meant. To round it is to [store 1.000000000000000001 as 1](undeclared-numeric-scale-rounds.md).
- With 20 places, a plain `numeric` could not hold every `bigint`, and a quotient below 10⁻⁴ has still more.

Only a stored type with a scale for each value would do, and Iceberg has none.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). An inexact value is rounded once, when it is stored, and is that number from then on. That is a limit of Iceberg's decimal.

**Test.** `tests/test_numbers.py::test_an_inexact_value_is_stored_rounded_and_is_then_another_number`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
