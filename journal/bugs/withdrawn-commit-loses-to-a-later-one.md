# A short outage of the second store fails a write that has a rival

Broken promise. Fixed.

**How it showed.** The second store was restarted, or paused for over 2 s. An `INSERT`, a `COPY` and a `CREATE OR REPLACE TABLE` failed with 58030:
the table "was changed, dropped or renamed meanwhile", and "the change may have been saved".

**Cause.** Each had been withdrawn. When the store came back, it raced with the commits that had arrived since, and lost. That used to be a conflict, after which
a statement is run again. Since [the fix for plain errors](withdrawn-commit-ends-in-a-plain-error.md), it left the client in doubt.

**Fix.** Withdrawn changes are made again in their first order, and other transactions wait until those have ended. Upkeep does not wait, since a withdrawn change may need it.
Giving 40001 again would have been less work, but would call a change undone that a disk may still show.

**Cost.** After an outage, each withdrawn change takes a write of the root for itself, and other commits wait for those.

**Test.** `tests/test_witnesses.py::test_a_change_that_was_withdrawn_loses_to_no_later_one`. The test of the earlier fix needed a rival to win. It now takes the change's files away, and demands the same error.

**Found by** `tests/test_promises.py::test_no_loss_of_exchange_data_breaks_a_promise`.
