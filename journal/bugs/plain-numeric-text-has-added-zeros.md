# The text of a plain `numeric` has zeros that nobody wrote

Wrong answer. Fixed.

**How it showed.** 42 in such a column was `42.0000000000000000`: in results, in `||` and `::text`, and in arrays, rows and JSON.

**Cause.** The column has one scale, 16.

**Fix.** A value that comes from such a column has an [exact form](numbers-too-small-to-hold-become-others.md) without its trailing zeros, at any
depth but in a map, and that is what is shown or made into text. A first fix trimmed only in casts to text, which left results and nested values.

So 1.50 gives `1.5`, where PostgreSQL gives `1.50`. The value is the same. Iceberg's decimal has no place for each value's scale. A second
column for it would show in every other engine, and go stale when one wrote to the table. Text in place of decimals would be unusable there.

`round(amount, decimals)` with a column of places keeps the scale of `amount` too, and shows 11 as `11.00`. An exact form for it was tried, and undone: its column is
described with a scale, and [some clients misread](described-scale-is-not-that-of-the-values.md) a value that has another.

**Cost.** Results with such columns travel from the workers as text.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md). `round` with a column of places shows that many. Only a stored value forgets its trailing zeros.

**Test.** `tests/test_numbers.py::test_a_plain_numeric_column_keeps_a_value_but_not_its_trailing_zeros`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
