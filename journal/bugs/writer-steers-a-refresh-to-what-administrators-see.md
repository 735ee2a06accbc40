# A writer steers an administrator's refresh to everyone's queries, or to closed files

Security hole. Fixed.

**How it showed.** An administrator's materialized view showed some rows of `system.queries`, of files for administrators, or of a view that goes by
`current_user`, as a second view chose. A writer replaced that view, refreshed, and read the other rows.

**Cause.** A replacement was harmless if its maker had `SELECT` on all that it was combined with. A writer has that on all three, but sees less of
them than the view's owner.

**Fix.** In a refresh, whoever has replaced a source is treated as the owner of a view above all that it reads. The rule for those already refuses
such reads.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_writer_does_not_steer_a_refresh_to_what_only_administrators_see`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
