# Having once made or renamed a table lets a user open what a view hides

Security hole. Fixed.

**How it showed.** A user made or renamed a list of permitted rows. An administrator took it over, and only then wrote a view on it. The user could
still replace the list, and saw the hidden rows. So could one who had renamed the hidden table itself, back and forth, before they lost the right to read it.

**Cause.** A view knew a table, and a schema, by who had placed it. It could not tell the placement that its author had seen from a later one by the
same user. And whatever a user had placed was taken for their own to read.

**Fix.** Each placement draws a number, and a view keeps the numbers that its author found. Later ones are
[judged by themselves](former-owner-of-a-list-replaces-it.md). A table that its placer may no longer read counts as closed to them.

**Cost.** A view gains the member `placements`. A view above a materialized view is refused again after each refresh that
reads an untrusted replacement, until the view that names the replaced source is created again.

**Test.** `tests/clients/test_rights.py::test_having_once_placed_a_list_gives_no_say_in_it` and `test_having_once_renamed_a_table_does_not_make_it_the_users_own_to_open`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
