# A `DROP` that was never sent blocks the name for an hour (n1e)

**Found by** the outside test of [the record of drops by name](attached-drops-and-renames-by-name.md), which caused it.

**How it showed.** `DROP TABLE IF EXISTS` failed while an attached catalog refused connections. Once it was back, `CREATE TABLE` of that name gave 58030.

**Cause.** A table that cannot be loaded is dropped by name, and every request without an answer counted as in doubt.

**Fix.** A drop for which no connection could be made has simply failed, so its record is cleared.

**What is left.** A gateway's 502 or 503 is still in doubt, since it may have passed the request on.

**Test.** `tests/test_attached_names.py::test_a_drop_that_was_never_sent_blocks_no_name`.
