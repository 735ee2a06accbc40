# A request to the files' endpoint that outgrows its user's memory gets 500

Broken promise. Fixed.

**How it showed.** A large `DeleteObjects` got `InternalError`, where other requests beyond `--client-memory` get 503 `SlowDown`.

**Cause.** The refusal is an error of the request's body, and the S3 library takes each of those for an internal one.

**Fix.** The refusal is noted as the body is read, and becomes the answer.

**Test.** `tests/test_iceberg_commits.py::test_a_request_that_outgrows_its_users_memory_is_told_to_slow_down`

**Found by** a developer, testing an earlier fix.
