# The S3 endpoint tells a stranger which users exist

Security hole. Fixed.

**How it showed.** A made-up key got `SignatureDoesNotMatch` for a real name, and `InvalidAccessKeyId` for any other.

**Cause.** An unknown name had no secret to check a signature with.

**Fix.** It gets a random one.

**Test.** `tests/clients/test_intruders.py::test_the_tables_bucket_does_not_tell_which_users_exist`

**Found by** the outside review of 5eb2023.
