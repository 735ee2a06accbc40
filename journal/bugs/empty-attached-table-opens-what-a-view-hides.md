# An empty attached table in the place of a list opens what a view hides

Security hole. Fixed.

**How it showed.** A view hid the rows that an attached table listed. A user who could drop and create tables there made an empty one, and saw
every row. That worked in a `REPEATABLE READ` transaction, and in any other if the catalog could not stage a table.

**Cause.** The transaction took who had placed the table from its snapshot, but the table from the other catalog, as it was now. And a table that
needed no commit was never noted as placed.

**Fix.** The lists of attached objects are always read from the latest root. An empty table's maker is noted before it is made.

**Test.** `tests/test_attached_faults.py::test_an_empty_table_in_the_place_of_a_list_shows_no_hidden_row`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
