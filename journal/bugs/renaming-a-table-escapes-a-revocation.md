# A cursor or an old snapshot escapes a revocation by a rename

Broken promise. Fixed.

**How it showed.** `FETCH` went on after a revocation if its user had renamed the table, dropped it or a shared view without committing, or dropped their own view of
it. In `REPEATABLE READ`, a table that was renamed and revoked stayed readable once a view of its old name was granted, and one that was only renamed
was refused to its rightful reader.

**Cause.** Present rights were looked up under the name that the table used to have, and a name that was gone needed none.

**Fix.** A table is followed by its folder to its present name. A cursor remembers whose rights each of its reads used.

**Test.** `tests/clients/test_rights.py::test_a_revocation_reaches_a_cursor_whatever_its_user_drops_or_renames`,
`test_an_old_snapshot_goes_by_the_present_rights_of_a_table_that_was_renamed`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
