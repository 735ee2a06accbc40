# A view of a replaced table reads a column that took another's name

Wrong answer. Partly fixed.

**How it showed.** A view followed `note` when it was renamed. A new `note` was added and the table was copied over itself, and the view then showed the new column.
Likewise, `DROP a, RENAME b TO a` after a replacement makes it read `b`.

**Cause.** The view has the field ids of the first table only, and matches the columns of a later one by name.

**Fix.** The view fails as soon as another column takes the name, so its owner can learn of it before the table is copied. After the copy it still goes by the name.

**Test.** `tests/known_issues/test_views.py::test_a_view_of_a_replaced_table_reads_no_column_that_took_the_name_of_another`

**Found by** a comparison with a7173281.
