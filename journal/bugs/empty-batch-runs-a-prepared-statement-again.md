# Over ADBC, `execute` with an empty batch runs the statement with the last parameters

Lost data. Fixed.

**How it showed.** A prepared `UPDATE` was applied a second time, and a query repeated its last answer.

**Cause.** For an empty `RecordBatch` the driver skips the call that binds. It sends the handle from the run before, which holds that run's parameters. [Earlier fixes](empty-executemany-repeats-the-last-execute.md) looked at what was bound, and here nothing is.

**Fix.** Each binding has an id, and its run uses that up. That goes for queries too, since ADBC and the JDBC driver both bind again before every run.
Remembering only the used ids would have let a successor run one again, so the coordinator remembers the unused ones, and names them to its successor in a handover.

**What no server can see.** We tried seven kinds of empty parameters. With `None`, or with `[]` to `execute`, the driver keeps its last batch and binds it again, just as if the program had given the same values.

**Test.** `tests/clients/test_flight.py::test_an_empty_batch_of_parameters_does_not_repeat_the_last_ones`, and `tests/test_handover.py::test_parameters_that_were_bound_before_a_handover_serve_once`

**Found by** a review of a7173281.
