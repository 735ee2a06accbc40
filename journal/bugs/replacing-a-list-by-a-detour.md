# A list of permitted rows can still be replaced by a detour

Security hole. Fixed.

**How it showed.** A view shows the rows whose key is in `allowed`. Users who could not change that list read every row, after they

- dropped its schema and made it again;
- replaced it, where it was a view in a schema whose tables they could write to;
- took it over as the owner of its schema, and replaced it, where it was a view;
- replaced its source and refreshed it, where it was a materialized view;
- dropped it and made it again, where it was in an attached catalog;
- replaced it and then added a column, where the view came from an earlier version.

Dropping the user who had replaced a list also lifted the refusal for everyone else.

**Cause.** [The first fix](replacing-a-table-opens-what-a-view-hides.md) took anyone who could change rows in the schema at that moment to gain nothing,
followed only plain views, and forgot a user who was dropped.

**Fix.** Whoever cannot read every table is always noted, for schemas and attached tables too, and the view judges. A right to change rows counts only for what
was a table when the view was written, in the schema that it had then. A refresh passes the note on to its materialized view.
At first a relation had one such note. An intruder could make the list a materialized view over something that a trusted user rebuilds, and a refresh
then put that user's note in the place of theirs. Now it keeps them all, and each is judged.

**Cost.** Two new members in a view's record. If the only claim of a table's last replacer was their right to change rows, and they lose that or are
dropped, the view is refused until the table is replaced or the view is created again.

**Test.** `tests/clients/test_rights.py::test_a_trusted_users_work_does_not_cover_up_who_replaced_a_list`,
`tests/clients/test_rights.py::test_replacing_a_list_by_a_detour_shows_no_hidden_row_even_once_its_maker_is_dropped`,
`tests/test_old_views.py::test_changing_a_replaced_table_does_not_make_an_old_view_accept_it`,
`tests/test_attached_faults.py::test_replacing_an_attached_table_shows_no_row_that_a_view_hides`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
