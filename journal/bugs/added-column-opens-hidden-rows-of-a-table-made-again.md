# An added column opens hidden rows once its table has been made again

Security hole. Fixed.

**How it showed.** A view hid rows by the whole row of `(SELECT * FROM closed)`. After `closed` had been made again, a user with only `ALTER` on it added a column and read them.
A view that spelled the table `U&"cl\006fsed"` needed no replacement.

**Cause.** [The earlier fix](changing-a-columns-type-opens-hidden-rows.md) took it that `*` never sees an added column. That holds only for the very table that the view was written for.
The search for views also went by their raw text.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md), also in a table that was made again. Before that, `ADD COLUMN` searched the views, which at first refused
[more than the hole needs](added-column-closes-views-that-do-not-read-it.md).

**Test.** `tests/clients/test_rights_by_detours.py::test_an_added_column_shows_no_hidden_row_however_a_view_comes_by_the_whole_row`

**Found by** a tester of an earlier fix.
