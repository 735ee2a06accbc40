# Downloads that are not read cut the coordinator off from its store

Hang. Fixed.

**How it showed.** A user with `SELECT` on one table began some hundred downloads from the tables' bucket and read none. Later requests hung, or got 503.

**Cause.** A download reads ahead, but those reads went on only while the client took bytes. Each that was stalled kept its turn in the store's client.

**Fix.** Each read is a task, which ends by itself.

**Test.** `tests/clients/test_intruders.py::test_downloads_that_are_not_read_hold_up_nobody`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
