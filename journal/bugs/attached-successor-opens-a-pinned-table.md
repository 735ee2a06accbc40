# Owning an attached table opens an earlier one of its name

Security hole. Fixed.

**How it showed.** In `REPEATABLE READ`, a user read a closed attached table through a view. Once its name was free, they created a table of that name
in another session, and the first then read all the rows of the closed one.

**Cause.** The snapshot kept the old table, and the rights were those of whatever had its name now.

**Fix.** Once the rights have been judged, the catalog is asked whether the pinned table still has its name. If not, the query fails with 40001. Those
who may read the whole catalog are spared this.

**Cost.** One more request for each attached table that such a user reads, and a 40001 where they would have read a table that has just been dropped.

**Test.** `tests/test_attached_rights.py::test_owning_a_tables_successor_does_not_open_it_in_an_old_snapshot`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
