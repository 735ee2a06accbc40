# A rebuild from the newest version loses a commit that was under way at `BEGIN` (m1c)

**Found by** the outside test of tables and versions.

**How it showed.** A loop looked up the newest version in a transaction, and overwrote the table with it. Beside one inserter, 33 of 78 acknowledged rows were lost.

**Cause.** A write counted as concurrent by its date, which is chosen before it lands.

**Fix.** A transaction notes which commits are pending as it begins, and those count too. Making `BEGIN` wait for them was rejected: one stuck table would delay every transaction.
A statement that stands alone is left as it was. It cannot have looked in between, and beside a steady writer it would conflict at every try.

**What is left.** An attached catalog does not say when a commit landed, so there the date still decides. A query of the table right after `BEGIN` protects from then on.

**Test.** `tests/test_rebuilds_from_versions.py::test_a_write_that_is_dated_before_the_transaction_and_lands_in_it_is_kept`.
