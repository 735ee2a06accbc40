# A reader of all tables opens the audit trail by replacing a list

Security hole. Fixed.

**How it showed.** An administrator shared the rows of `system.audit` whose user is in `allowed`. A user with the role `read`, who could replace that table
but not change its rows, replaced it and read everyone's.

**Cause.** [Who replaced a relation](replacing-a-list-by-a-detour.md) was not noted if they could read every table. But the audit trail is closed to them, and an attached catalog may be.

**Fix.** Everyone but an administrator is noted. One who could read every table counts only against those two, so dropping them refuses no other view.

**Cost.** `placed_by` is now a list, has a second form, and is kept for writers' objects too. Making a table in an attached catalog takes a commit of our own more often.

**Test.** `tests/clients/test_rights.py::test_a_reader_of_all_tables_gains_no_row_of_the_audit_trail_by_replacing_a_list`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
