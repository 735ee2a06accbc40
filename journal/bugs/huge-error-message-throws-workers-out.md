# An error message of over 64 MiB throws its worker out, again and again

Hang. Fixed.

**How it showed.** `date_trunc(repeat('x', 70000000 + n), now())` cost a worker its lease, its other attempts and its copies about four
times a second, until the task had been started 1,000 times. Each try logged the value whole.

**Cause.** Many functions quote their argument. The report was too large to send, which ends the registration, and that looks like a lost
worker.

**Fix.** An error's message and hint lose their middle where they are made, beyond 16 KiB. A manifest that is too large to send fails its
task with 54001 for the same reason.

**Test.** `tests/test_worker_faults.py::test_a_huge_error_message_fails_only_its_own_query`, and
`a_manifest_that_is_too_large_to_send_fails_only_its_attempt` in the worker's tests.

**Found by** the outside review of 5eb2023.
