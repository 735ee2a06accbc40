# A user can make every check of their password 250 times as costly

Security hole. Fixed.

**How it showed.** By reading: each wrong login under that name, from any stranger, then cost a million rounds of hashing before the
throttle.

**Cause.** A password may be given as a verifier, which names its own number of iterations.

**Fix.** A new verifier must have 4,096. Stored ones still work.

**Test.** `tests/clients/test_access.py::test_nobody_makes_the_check_of_their_password_costly`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
