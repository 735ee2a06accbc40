# A stored quotient minus the same quotient is not zero

Wrong answer. Partly fixed.

**How it showed.** After `CREATE TABLE s AS SELECT a, b, a / b AS ratio ...`, `WHERE ratio - a / b <> 0` found nearly every row, though `ratio = a / b` held.
`coalesce(ratio, a / b)`, `ratio / 3` and `avg(ratio)` did not equal their recomputed twins. An Arrow client did not find a row by the value of
`a / b * c` that it had been given. `trunc(n / 7.0 * 7)` differed from its `floor`.

**Cause.** [Exact forms](numbers-too-small-to-hold-become-others.md) gave a new quotient 20 places, while a stored one has 16. Only a bare comparison
and `UNION` allowed for that.

**Fix.** One test, `is_beside_stored`, now decides for comparisons and subtractions. A difference is zero where the fixed forms are equal. `CASE`,
`coalesce` and their kin note that some rows may be stored ones. A constant with the places of the fixed form is compared with that.

The text, a cast to a float, and a product of a stored quotient still show that it has 16 places. To use the fixed form beside every plain `numeric`
would hide that, but would bring back the wrong digits of `round(amount / 3 * 1e12, 6)`.
In turn, a term below 10⁻¹⁶ does not count in a comparison with such a column, as in `v + exp(-50.0) > v`.

**Test.** `crates/sql/tests/logic/scales.slt`, `tests/test_numbers.py::test_an_arrow_client_finds_a_row_by_the_value_that_it_was_given`, and for what is left,
`tests/known_issues/test_values.py::test_a_stored_quotient_is_in_every_way_like_a_new_one` and `test_a_tiny_term_counts_beside_a_plain_numeric_column`
