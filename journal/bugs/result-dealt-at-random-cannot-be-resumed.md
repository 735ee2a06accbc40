# A partly sent result that depends on `random()` fails if its spool is lost

Broken promise. Fixed.

**How it showed.** XX001 after a store lost its spool, for an export with `ORDER BY random()`, or with a window that is
partitioned by `random()`. Its client had some rows already. It never got a wrong or repeated one.

**Cause.** The stage that calls `random()` has to run again, and drew other numbers. So the client's rows were no longer the first ones.

**Fix.** Each attempt is given a seed for `random()` and `gen_random_uuid()`. Once the client has rows, a task that is computed again
gets the seed that it won with. Nothing rests on that: its output is still compared with the old.

**Cost.** A task's assignment has 16 more bytes.

**Test.** In `tests/test_spool_faults.py`, `test_a_partly_sent_result_whose_order_is_random_is_computed_again` and
`test_a_partly_sent_task_draws_the_same_again`. That other rows still end in XX001 is held by
`a_partly_sent_task_goes_on_only_if_it_begins_with_the_rows_that_were_sent` in the coordinator's tests.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
