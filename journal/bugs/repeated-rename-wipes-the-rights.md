# A rename that was repeated after a failure wiped the table's rights

Lost rights (m2d). Fixed.

**How it showed.** An attached table's rename failed, and was sent again. It succeeded, and the table had no grants any more.

**Cause.** The first try's record let the cleaner move the rights as soon as the second had landed. The statement then moved the old name's empty list over them.

**Fix.** Like the cleaner, the statement moves a list only while that is still tied to the table's UUID.

**Test.** `tests/test_pending_rights.py::test_rights_follow_a_rename_that_is_repeated_after_a_failure`

**Found by** the outside test of 8ec91400.
