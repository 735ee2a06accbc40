# Changing a column's type, or adding a column, opens the rows that a view hides

Security hole. Fixed.

**How it showed.** A user with only `ALTER` on a table changed a `jsonb`, `char(n)` or `real` column to a wider type, and a view's condition on it
no longer hid anything. Adding a column did the same to a view that tests a whole row for nulls. Whether `ALTER COLUMN .. TYPE varchar(n)` failed also told them
how long the values were.

**Cause.** [The earlier fix](changing-a-lists-columns-opens-hidden-rows.md) listed the changes that it knew to be dangerous, and trusted all others.

**Fix.** There is one rule: a change after which a table's rows look different to a view needs `SELECT`, and counts as a replacement. Every kind of change
is classified, so a new kind does not compile until it is. An added column does not count, since a view [keeps the columns that it was written for](../resolved-views.md).
To count every added column would have closed ordinary views after an ordinary migration.

That missed [tables that were made again](added-column-opens-hidden-rows-of-a-table-made-again.md), and [a view that is created meanwhile](view-created-during-add-column-shows-hidden-rows.md).

**Cost.** To change a type needs `SELECT`. If its user neither owns the table nor may insert and delete, a view that combines the table with data that is
closed to them must be created again.

**Test.** `tests/clients/test_rights_by_detours.py::test_no_change_to_the_columns_of_a_table_shows_a_hidden_row`, and the two after it

**Found by** a tester of an earlier fix.
