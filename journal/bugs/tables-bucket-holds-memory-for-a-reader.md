# A reader fills the coordinator's memory through the tables' bucket

Crash. Fixed.

**How it showed.** With `SELECT` on one table and `--client-memory 256MiB`, 40 unfinished lists of parts held 730 MiB. The port takes 2,048.
Each download that was not read held up to 3 MiB more.

**Cause.** The S3 library gathers up to 20 MiB of XML before our code sees the request, even for operations that we do not have. Nothing was charged.

**Fix.** The user is found as soon as the signature is checked. Other operations are refused there, and bodies and downloads are charged.

**Cost.** A user with very many downloads at once gets `SlowDown`, which S3 clients retry.

**Test.** `tests/clients/test_intruders.py::test_requests_to_the_tables_bucket_count_towards_their_users_memory`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
