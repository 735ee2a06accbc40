# Cutting a wide plan into stages stalls every client, and cannot be cancelled

Hang. Fixed.

**How it showed.** With 1,600 medians, `SELECT 1` on another connection waited for over a minute.

**Cause.** The planner ran on an I/O thread, with no check for a stop.

**Fix.** Each step runs through `planning`, as binding does: on a blocking thread, charged to its user, and stopped when the
statement ends. The estimator checks at every node, and so does a worker as it opens a plan.

**Cost.** Each step of planning changes threads twice.

**Test.** `tests/test_coordinator_memory.py::test_others_are_served_while_a_plan_is_cut_into_stages_and_a_cancel_stops_that`.

**Found by** the outside review of 5eb2023.
