# The maker of an attached table without a UUID owns the next of its name

Security hole. Fixed.

**How it showed.** A catalog gave tables of format 1 no UUID. A user created one, another engine replaced it, and the user read the replacement.

**Cause.** Both were given the nil UUID, and so passed for the same table.

**Fix.** Such a table gets no owner, with a warning, since nothing could tell when that right ought to end.

**Cost.** In such a catalog, a table's maker has only the rights that they have on its schema, or are granted by name.

**Test.** `tests/test_attached_rights.py::test_the_maker_of_a_table_without_a_uuid_has_no_right_on_the_next`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
