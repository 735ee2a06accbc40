# Arrays of several dimensions are taken for lists of lists

Wrong answer. Fixed.

**How it showed.** `a[1]` gave a row of the array, where PostgreSQL gives null. `a[2:3][1]`, an array of empty arrays, and the
order of such arrays differed too. A literal beside an inner array could not be cast with it.

**Cause.** They are lists of lists in Arrow.

**Fix.** Too few subscripts, and a slice among several, are refused; `element_at` gives an inner array. An array of empty arrays
is empty. Their order goes by the elements, and then by the shape. The binder at first rewrote comparisons, sorts and aggregates
for that, and missed windows, `least`, `greatest` and arrays inside rows. Now `keys::normalize`, which every operator uses, decides it.

**Cost.** `a[1]` of a nested list must be written `element_at(a, 1)`. As a key, an array of two dimensions takes twice its size.

**Test.** `crates/sql/tests/logic/syntax.slt`

**Found by** the outside review of 5eb2023.
