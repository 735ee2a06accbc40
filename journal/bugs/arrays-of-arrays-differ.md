# Arrays of several dimensions are taken for lists of lists

Wrong answer. Partly fixed.

**How it showed.** `a[1]` gave a row of the array, where PostgreSQL gives null. `a[2:3][1]`, an array of empty arrays, and the
order of such arrays differed too. A literal beside an inner array could not be cast with it.

**Cause.** They are lists of lists in Arrow.

**Fix.** Too few subscripts, and a slice among several, are refused; `element_at` gives an inner array. An array of empty arrays
is empty. Comparisons and sorts go by the elements, and then by the shape.
So do the aggregates `min` and `max`. Over a window they do not yet, nor do `least` and `greatest`, for arrays of different shapes.

**Cost.** `a[1]` of a nested list must be written `element_at(a, 1)`.

**Test.** `crates/sql/tests/logic/syntax.slt`, and for what is left, `tests/known_issues/test_queries.py`
