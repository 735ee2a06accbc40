# A schema's former owner opens a view's hidden rows by making the schema again

Security hole. Fixed.

**How it showed.** A user made a schema, which an administrator took over and put a view's list of permitted rows in. The user still had `ALTER` on
it and `CREATE` on the catalog. They dropped it, made it again with a list of their own, and the view showed the hidden rows.

**Cause.** A view knows a schema by who made it. The same user had made both, so their rights on the new one passed for rights on the old.

**Fix.** A view knows a schema [by a number that is drawn when it is made](former-placer-of-a-list-stays-trusted.md), and not by its maker.

**Test.** `tests/clients/test_rights.py::test_a_schemas_former_owner_shows_no_hidden_row_by_making_it_again`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
