# A store that loses power for a second fails a large `COPY`

Broken promise. Fixed.

**How it showed.** The `COPY FROM` ended in XX001, which named a missing file. An `INSERT ... SELECT` outlasted the same fault.

**Cause.** A store does not sync unfinished uploads. Workers' tasks are run again, but the files that the coordinator writes had one attempt.

**Fix.** They have three. Their rows are kept until the file is written, as the client's allowance already assumed.

**Test.** `tests/clients/test_copy_in.py::test_a_copy_outlasts_a_store_that_forgets_its_upload`

**Found by** a tester of the core.
