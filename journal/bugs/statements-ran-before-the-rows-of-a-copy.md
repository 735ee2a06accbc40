# What followed `COPY FROM STDIN` in one string ran before its rows arrived

Lost data. Fixed.

**How it showed.** `BEGIN; TRUNCATE t; COPY t FROM STDIN; COMMIT` with a bad row gave an error and left `t` empty. `ROLLBACK` kept the
copied rows.

**Cause.** The loop over a string's statements only noted that rows were wanted, and went on. The check that `COPY` came last could never
fire.

**Fix.** The rest of the string waits while the rows are received, and is dropped if they fail. A last `COPY` commits before its tag is
sent.

**Test.** `tests/clients/test_copy_in.py::test_the_statements_after_a_copy_in_one_string_wait_for_its_rows`

**Found by** the outside review of 5eb2023.
