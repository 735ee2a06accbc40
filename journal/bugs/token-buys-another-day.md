# A token buys a new one for a full day

Security hole. Fixed.

**How it showed.** A stolen token could be exchanged for ever, at `/api/login`, the OAuth endpoint or Flight's handshake, or for S3 keys.

**Cause.** Every token was issued as if a password had been given.

**Fix.** A token or a key that is bought with a token ends when that one does.

**Test.** `tests/clients/test_access.py::test_a_token_ends_after_a_day_or_with_its_coordinator`

**Found by** the outside review of 5eb2023.
