# Other Iceberg tools cannot read files while the coordinator's clock is far off

Broken promise. Fixed.

**How it showed.** With that clock 400 days behind, PyIceberg got `RequestTimeTooSkewed` for every file. No answer was wrong.

**Cause.** The coordinator's S3 endpoint refuses a signature that is dated 15 minutes from its own clock, as S3 does.

**Fix.** It takes a signature of any date. That check is meant to stop an overheard request from being replayed, and here it stopped nothing: TLS rules that
out, and without TLS the key itself is overheard when the catalog hands it out. Keys still end after a day.

**Test.** `tests/test_clocks.py::test_other_iceberg_tools_read_through_a_coordinator_whose_clock_is_wrong`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
