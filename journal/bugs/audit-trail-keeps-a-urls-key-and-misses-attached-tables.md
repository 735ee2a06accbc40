# The audit trail keeps the key in a URL, and misses some attached tables

Security hole. Fixed.

**How it showed.** For `SELECT * FROM 's3://key:secret@bucket/x'` the secret was masked in `sql` and kept in `objects`. A refused registration kept it
in `error`. Reads of an attached schema whose name begins with `pg_` named no object. Nor did a refused `CREATE VIEW`.

**Cause.** Only the text of statements was masked. The test for built-in schemas looked at the name alone.

**Fix.** URLs are masked in objects and errors too, and only the cluster's own schemas count as built in. Checking a view notes what it reads.

**Test.** `tests/clients/test_rights.py::test_a_key_in_a_url_enters_the_audit_trail_neither_as_an_object_nor_in_an_error`,
`test_the_audit_trail_names_the_table_for_which_a_view_was_refused`,
`tests/test_attached_faults.py::test_the_audit_trail_names_an_attached_table_whatever_its_schema_is_called`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
