# During a handover, a timeout discards a `BEGIN`, and the rest of the transaction commits alone

Lost data. Fixed.

**How it showed.** A session that began during a drain sent `BEGIN` and an `INSERT` together, and they ran out of time. Its next `INSERT` committed by itself, and outlasted the `ROLLBACK`.

**Cause.** A batch that waits for the successor is discarded whole when it is cancelled, or, since an earlier fix, runs out of time. The session then went on as idle, not in a failed transaction.

**Fix.** The session is closed with that error if the batch may have begun a transaction: if it has a `BEGIN`, cannot be parsed, or runs a statement that may have been parsed earlier. The first fix missed an unnamed one, and the second missed that behind a named `Parse`.

**Test.** `tests/test_handover.py::test_a_transaction_whose_beginning_ran_out_of_time_does_not_go_on`, and the one after it

**Found by** a tester of an earlier fix.
