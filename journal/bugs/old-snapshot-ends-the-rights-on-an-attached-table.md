# A reader of a dropped attached table ends the rights on its successor

Broken promise. Fixed.

**How it showed.** A transaction had read an attached table, which was then dropped, created again and granted. When the transaction read it once more,
the new table lost its owner and all its grants.

**Cause.** Any UUID but the recorded one was taken for that of a later table from another engine. It can also be that of an earlier one.

**Fix.** The other catalog is asked which table it has now, before any right is ended.

**Test.** `tests/test_attached_faults.py::test_a_reader_of_a_dropped_table_does_not_end_the_rights_on_its_successor`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
