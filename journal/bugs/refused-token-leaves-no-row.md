# A refused token or S3 signature leaves no row in the audit trail

Broken promise. Fixed.

**How it showed.** Someone who went on using a stolen token or key after the password was changed did not show in `system.audit`.

**Cause.** Only the checks of passwords were recorded.

**Fix.** Each is recorded as a login that failed.

**Test.** `tests/clients/test_intruders.py::test_a_void_token_or_key_is_recorded_as_a_failed_login`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
