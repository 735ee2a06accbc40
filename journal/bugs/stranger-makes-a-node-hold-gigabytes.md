# A stranger makes a node hold gigabytes, and fills its log

Security hole. Fixed.

**How it showed.** 400 unfinished requests for an OAuth token held 790 MiB for as long as their sender liked, and 2,000 unfinished headers
held 1.1 GiB of a store. A name of 1.9 MB went whole into the log.

**Cause.** The libraries' default limits applied before any login, and that body had no deadline. The endpoint also took requests from other
sites.

**Fix.** Headers may have 16 kB, and the token's request 8 kB and 15 s. An HTTP connection is closed after each request that did not log in,
and Flight reads 64 kB of a connection until it has. Names are cut to 63 bytes.

**Cost.** Each health check, and each of the console's files, takes a new connection.

**Test.** `tests/clients/test_intruders.py::test_a_strangers_request_is_small_and_soon_ends`,
`test_flight_reads_little_of_a_connection_that_has_not_logged_in`

**Found by** the outside review of 5eb2023.
