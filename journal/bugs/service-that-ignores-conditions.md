# Nothing checks that an S3 service obeys `If-Match`

Lost data. Fixed.

**How it showed.** Behind a proxy that took every conditional write, a coordinator started as usual. A replaced one would have
overwritten its successor's root.

**Cause.** The documents asked for conditional writes, and nothing tried them.

**Fix.** Before it takes over, a coordinator makes two writes whose conditions are false, and refuses a service that takes either.

**Cost.** Three requests at each start on S3, and the object `catalog/conditions`.

**Test.** `tests/test_takeover.py::test_a_service_that_ignores_a_condition_is_refused`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
