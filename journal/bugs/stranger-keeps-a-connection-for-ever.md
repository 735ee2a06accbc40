# A stranger keeps a connection to a store or to port 8080 open for ever

Security hole. Fixed.

**How it showed.** A request whose signature named the service `sts`, and whose body never came, was never closed.

**Cause.** For that service the S3 library reads the body before it checks the signature.

**Fix.** Such a request is refused by its header.

**Test.** `tests/clients/test_intruders.py::test_a_strangers_request_is_small_and_soon_ends`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
