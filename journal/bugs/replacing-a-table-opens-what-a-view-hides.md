# Replacing a table opens the rows that another's view hides

Security hole. Fixed.

**How it showed.** A view shows the rows of `t` whose key is in `allowed`. A user with only `ALTER` and `CREATE` replaced `allowed`, and read all of `t`.

**Cause.** Views find what they read by name, and must go on doing so: jobs replace tables under them every night.

**Fix.** A relation notes who gave it its name or query, if they could neither read every table nor change the rows of all in its schema.
A view notes who could choose the rows of each relation that it names. If the first is not among the second, and may not read what the view
combines that relation with, the view is refused to those from whom it hides something, and a materialized one is not refreshed.

**Cost.** Two new members of the root. A view that an earlier version wrote has no such note, so it does not trust even a table's
owner to replace it until the view is created again.

**Test.** `tests/clients/test_rights.py::test_replacing_what_a_view_reads_shows_no_hidden_row`,
`test_a_view_goes_on_over_a_replacement_that_gains_its_maker_nothing`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
