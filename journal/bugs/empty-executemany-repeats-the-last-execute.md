# Over ADBC, an empty `executemany` repeats the last `execute`

Lost data. Fixed.

**How it showed.** After `execute` with parameters, `executemany` of the same SQL with an empty generator or `RecordBatch` applied the update a second time.

**Cause.** [An earlier fix](empty-batch-repeats-the-last-parameters.md) dropped a handle's parameters only when a schema with columns came. For these two, the driver sends a schema with none.

**Fix.** Any schema drops them. Always dropping them would be wrong: Arrow's Rust client binds in one call and updates in the next, with no schema, and its update would do nothing.

**Test.** `tests/clients/test_flight.py::test_an_empty_batch_of_parameters_does_not_repeat_the_last_ones`

**Found by** a tester of the clients.
