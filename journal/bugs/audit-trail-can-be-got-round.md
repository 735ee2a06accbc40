# The audit trail can be got round

Security hole. Fixed.

**How it showed.** A refusal of a statement with parameters left no row, nor did a syntax error, or a look-up or listing on the S3 endpoint.
A flood of long names or failing statements had everyone's next events dropped. A long comment and 100 views pushed a table out of its
query's row.

**Cause.** Only running a statement began an entry. The writer slept 5 s however much was waiting, and all senders shared one limit. A row
had at most 100 objects.

**Fix.** Parsing and describing record their failures, and every read of the S3 endpoint is recorded. A batch of 16 MiB is written at once,
and a user who has added much to it waits for that. While the store is away, others have room left when that user has none. A row has all
its objects.

**Test.** `tests/test_watching.py::test_the_trail_has_what_is_refused_before_it_runs`,
`test_nobody_crowds_a_statement_or_a_table_out_of_the_trail`,
`tests/clients/test_rights.py::test_files_that_are_looked_up_or_listed_enter_the_audit_trail`

**Found by** the outside review of 5eb2023.
