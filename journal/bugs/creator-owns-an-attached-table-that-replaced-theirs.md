# The maker of an attached table gets rights on one that has just replaced it

Security hole. Fixed.

**How it showed.** Another engine replaced a table just after a user had created it, and the user owned the replacement. An owner's `INSERT` likewise
landed in a table that had replaced theirs since the check.

**Cause.** The UUID to which the rights are tied came from a request of its own, and not from the one that created or opened the table.

**Fix.** It is taken from the catalog's answer to the creation. An `INSERT` compares the UUID of the very table that it is about to change.

**Test.** `tests/test_attached_rights.py::test_a_user_does_not_own_a_table_that_has_just_replaced_theirs` and
`test_an_owners_insert_does_not_land_in_a_table_that_has_just_replaced_theirs`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
