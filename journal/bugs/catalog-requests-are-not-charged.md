# A user makes the coordinator hold gigabytes of requests to the Iceberg catalog

Crash. Fixed.

**How it showed.** By reading: any login could leave 2 MB unfinished on each of 2,048 connections.

**Cause.** Those bodies, and the list of a loaded file's parts, were gathered outside the user's allowance.

**Fix.** They are charged as they arrive.

**Test.** `tests/clients/test_intruders.py::test_the_bodies_of_requests_to_the_catalog_count_towards_their_users_memory`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
