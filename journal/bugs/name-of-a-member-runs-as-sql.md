# The name of a struct's member runs as SQL in SHOW CREATE TABLE

Security hole. Fixed.

**How it showed.** A writer gave a member a name that held `ALTER USER`. An administrator who ran the text of `SHOW CREATE TABLE` made them an administrator.
A member `"Zip Code"` gave text that did not parse, and `"zipCode"` came back in lower case.

**Cause.** A type's name was first meant for messages, and printed its members' names bare.

**Fix.** The one function that names types quotes them where they need it, at any depth. `format_type` and `information_schema` use fixed names, and never printed a member's.

**Cost.** `pg_typeof`, the HTTP API, plans and errors show those quotes too.

**Test.** `tests/test_stored_sql.py::test_the_name_of_a_member_is_quoted_in_the_name_of_its_type`

**Found by** a tester of an earlier fix.
