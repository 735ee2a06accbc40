# A late copy of a successful drop's rename hides the next table (m2c)

**Found by** the outside test of attached catalogs and files.

**How it showed.** A drop's first rename got 500, was sent again, and the drop succeeded. The first request then set the next table of that name aside.
Until the cleaner looked, `DROP TABLE IF EXISTS` dropped nothing, and `CREATE TABLE IF NOT EXISTS` left the rows under the temporary name for good.

**Cause.** Statements settled only the records of drops and renames that had failed.

**Fix.** They also settle those that sent the request more than once.

**Cost.** One more request for each such record, when that name is missing or is freed within the hour.
Settling every record was rejected: each `CREATE` would ask once for each drop of that name in the last hour.

**What is left.** If a gateway repeats a request that it has answered with success, only the cleaner gives the name back.

**Test.** `tests/test_attached_names.py::test_a_late_copy_of_a_successful_statements_request_is_settled`.
