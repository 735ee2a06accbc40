# A lost or damaged part of a result is never computed again

Broken promise. Fixed.

**How it showed.** A deterministic export failed with XX001 for a task of which the client had no row.

**Cause.** The coordinator gave its reader's error to the client, and the scheduler never heard of it.

**Fix.** The task runs again, and reading goes on at the first row that was not sent. If the client has a part of that task, the new output
must be the same byte for byte. On a store that is lost, this happens after the two minutes of waiting for it.

Whether it is the same [depends on the task's memory](partly-sent-task-gets-other-memory.md).

**Test.** `tests/test_spool_faults.py::test_a_result_that_is_lost_while_it_is_read_is_computed_again`, and the test after it.

**Found by** the outside review of 5eb2023.
