# Other Iceberg tools cannot read files while the coordinator's clock is far off

Broken promise. Open.

**How it showed.** With that clock 400 days behind, PyIceberg got `RequestTimeTooSkewed` for every file. No answer was wrong.

**Cause.** The coordinator's S3 endpoint refuses a signature that is dated 15 minutes from its own clock, as S3 does.

**Fix.** Not attempted. Without TLS, that check is what stops an overheard request from being replayed. With TLS it could be
dropped, as the stores do.

**Test.** `tests/known_issues/test_iceberg_endpoint.py`
