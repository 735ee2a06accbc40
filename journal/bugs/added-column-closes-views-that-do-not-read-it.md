# An added column closes views that do not read it

Broken promise. Fixed.

**How it showed.** A table was made again, and a user who may insert but not delete added a column to it. Every view that joined it with another table was then refused
to its readers, even one that named all its columns.

**Cause.** [An earlier fix](added-column-opens-hidden-rows-of-a-table-made-again.md) took it that a view sees every column of a table that it was not written for.

**Fix.** A view [keeps the columns that it was written for](../resolved-views.md), so an added column closes none. An earlier fix searched each view's text for a use of the column.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_view_that_names_its_columns_stays_open_when_a_table_that_was_made_again_gains_one`, and the one after it

**Found by** a tester of an earlier fix.
