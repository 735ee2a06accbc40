# A task with a large plan passes its worker's budget

Broken promise. Fixed.

**How it showed.** A parameter of 14 MB that was used four times, or 700 medians, took a worker of 256 MiB past that and restarted
it.

**Cause.** A task's bytes, its decoded plan and its operators' schemas were in nobody's share.

**Fix.** The coordinator estimates those when it spells a task out, and takes them from its grant. If too little would be left,
the task is not sent, and is tried again with more like any that runs out of memory.

**Test.** `tests/test_wide_and_uneven.py::test_a_large_parameter_keeps_to_the_budget`,
`test_a_plan_that_is_too_large_for_a_task_restarts_no_worker`.

**Found by** the outside review of 5eb2023.
