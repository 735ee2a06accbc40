# A password in a query's text enters the history, the log and the audit trail

Security hole. Fixed.

**How it showed.** `read_parquet('s3://key:secret@bucket/x')`, `secret_access_key => '...'` and `dblink('password=...')` were refused, and kept whole for 90 days,
some with an error that repeated the secret. `CREATE LOCATION` accepted such a URL, and `system.connections` showed it.

**Cause.** Only statements that were not understood were searched for secrets.

**Fix.** Each statement's strings are masked if a name marks them as secret, and so are such parts of URLs and connection strings. It is done on tokens,
so nothing but the contents of a string can be hidden that way. The error of such a statement is recorded without its message.
A second pass added `password = 'x'` inside a connection string, JSON, structs, brackets and `||`.
A string that nothing marks cannot be told from data, and is kept.

**Cost.** The history does not show what `WHERE token = '...'` looked for.

**Test.** `tests/test_watching.py::test_a_password_in_a_query_enters_no_history_and_no_log`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
