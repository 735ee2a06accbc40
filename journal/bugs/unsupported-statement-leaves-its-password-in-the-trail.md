# A statement that is not supported leaves its password in the audit trail

Security hole. Fixed.

**How it showed.** `CREATE OR REPLACE USER ... PASSWORD = '...'` and `CREATE SECRET` were refused, and recorded whole.

**Cause.** Secrets were left out only of the statements that are known to have one.

**Fix.** Of a statement that does not parse or is not supported, and of a failed one that speaks of a password or a key, only the first
words and the SQLSTATE are kept. Queries, and refusals of rights, stay whole.

A statement that had to wait for the catalog was still listed as a query with all its text, and so entered the trail whole. It is now listed by its
first words (`tests/test_watching.py::test_a_statement_that_waits_for_the_catalog_shows_no_secret`).

**Test.** `tests/test_watching.py::test_a_statement_that_was_not_understood_leaves_no_secret_in_the_trail`

**Found by** the outside review of 5eb2023.
