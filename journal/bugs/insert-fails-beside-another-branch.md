# An `INSERT` fails if another writer commits to another branch at that moment

Broken promise. Fixed.

**How it showed.** It ended in 22023, where it should have tried again.

**Cause.** The catalog answers 400 when our sequence number is taken, and we took that for final.

**Fix.** After any refusal, the insert tries again if its number has been taken.

**Test.** `tests/test_attached_faults.py::test_an_insert_that_meets_a_writer_of_another_branch_tries_again`

**Found by** the outside review of 5eb2023.
