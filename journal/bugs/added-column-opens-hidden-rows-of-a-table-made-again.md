# An added column opens hidden rows once its table has been made again

Security hole. Fixed.

**How it showed.** A view hid rows by the whole row of `(SELECT * FROM closed)`. After `closed` had been made again, a user with only `ALTER` on it added a column and read them.
A view that spelled the table `U&"cl\006fsed"` needed no replacement.

**Cause.** [The earlier fix](changing-a-columns-type-opens-hidden-rows.md) took it that `*` never sees an added column. That holds only for the very table that the view was written for.
The search for views also went by their raw text.

**Fix.** An added column counts as a change that views see if any view names the table but was not written for it, whatever that view does with it.
A text that has `U&"` is always parsed, which also holds for `DROP ... RESTRICT`.

**Cost.** To add a column to such a table needs `SELECT`. If its user neither owns the table nor may insert and delete, it counts as a replacement.
That was [more than the hole needs](added-column-closes-views-that-do-not-read-it.md), and now holds only if a view would read the column.

**Test.** `tests/clients/test_rights_by_detours.py::test_an_added_column_shows_no_hidden_row_however_a_view_comes_by_the_whole_row`

**Found by** a tester of an earlier fix.
