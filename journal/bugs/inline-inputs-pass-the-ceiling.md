# Tasks that carry their inputs take a worker past `--memory`

Broken promise. Fixed.

**How it showed.** A task that read 55 small stages took its worker to 248 MiB of 192.

**Cause.** Inline outputs were bounded for each stage, but not for the task that reads many.

**Fix.** A query has about 6 MiB inline, and beyond that only outputs of 16 KiB, up to 16 MiB in all.

**Cost.** In a query of very many stages, some small outputs go to workers instead.

**Test.** `tests/test_exchange.py::test_tasks_that_carry_their_input_keep_a_worker_within_its_memory`

**Found by** the outside review of 5eb2023.
