# Another user's `CREATE TABLE` covers up who replaced an attached list

Security hole. Fixed.

**How it showed.** A user replaced a list of permitted rows in an attached catalog, and a view trusted it in three ways. A trusted user's `CREATE
TABLE AS` lost the race for the name. An administrator's `CREATE TABLE` was overtaken by the user's `DROP` and `CREATE`. Or the user kept their list
in a snapshot while an administrator made the right one again.

**Cause.** A creation erased the record of earlier placements. But in an attached catalog the record, the table and the snapshot do not change
together.

**Fix.** There, the record only grows. A placement is noted before the attempt, and nothing takes it away.

**Cost.** A view that is refused over an attached list stays so until the view is created again, even if an administrator makes the list again.

**Test.** `tests/test_attached_rights.py::test_a_trusted_user_who_loses_the_race_for_a_name_does_not_vouch_for_the_winner`,
`test_an_administrator_does_not_vouch_for_a_table_that_has_just_replaced_theirs` and
`test_an_old_snapshot_does_not_keep_a_list_that_an_administrator_has_since_replaced`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
