# `FOR TIMESTAMP AS OF` gives an earlier version in place of one that has expired

Wrong answer. Fixed.

**How it showed.** PyIceberg had expired the second of a table's three snapshots. A query as of that snapshot's time gave the first.

**Cause.** Iceberg says that the log loses all entries up to an expired one, and we relied on it. PyIceberg takes out only that entry.

**Fix.** If a sequence number between two neighbours in the log belongs to no snapshot, and the later is not the child of the earlier, the
time between them is refused as expired.

**Test.** `tests/test_iceberg_metadata.py::test_a_time_whose_version_has_expired_does_not_give_an_earlier_one`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
