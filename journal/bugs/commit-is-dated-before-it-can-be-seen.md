# A commit is dated before anyone can see it

Wrong answer. Fixed.

**How it showed.** While a commit waited 5 s for a store, a client read the time and an empty table. `FOR TIMESTAMP AS OF` that time later gave the commit's row.

**Cause.** The date is in the table's metadata, which must be stored before the commit can land. Reads go on meanwhile. The gap is usually some milliseconds.

**Fix.** A read waits for a commit that has been dated, or makes it take a later date. [The decision](../dating-commits.md) has the alternatives and the cost.

**Test.** `tests/test_commit_dates.py`

**Found by** a tester of the core.
