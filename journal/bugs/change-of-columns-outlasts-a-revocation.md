# A change of columns outlasts its user's control of the rows

Security hole. Fixed.

**How it showed.** A user who might read, insert and delete added a column that a view sees, and kept the transaction open. They then lost all but `ALTER`, and still committed.
The view showed them the rows that it had hidden.

**Cause.** Those three rights spare a change of columns every other check, but they were not among the rights that a commit checks again.

**Fix.** They are now.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_change_of_columns_does_not_outlast_its_users_control_of_the_rows`

**Found by** a developer, reading the code.
