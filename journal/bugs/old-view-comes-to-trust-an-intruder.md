# An `ALTER TABLE` makes an old view trust whoever replaced its table

Security hole. Fixed.

**How it showed.** A user who may create and alter tables replaces the list of permitted rows below a view that an earlier version stored. The view is
then refused to that user, as it should be. After the user adds any column to the list, the view shows the hidden rows.

**Cause.** Before a table's columns change, old views that read it are bound and told which columns they read. They also took from that binding whom
they trust, which by then included the intruder.

**Fix.** They take only the columns and the binder's choices. Whom the author trusted cannot be learned later.

**Test.** `tests/test_old_views.py::test_altering_a_table_does_not_make_a_view_of_an_earlier_version_trust_whoever_replaced_it`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
