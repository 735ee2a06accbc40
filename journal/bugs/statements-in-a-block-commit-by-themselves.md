# Some statements commit by themselves inside a transaction

Broken promise (kn70). Partly fixed.

**How it showed.** After `BEGIN`, `ROLLBACK` could not undo `expire_versions`, an export, or a change to a user or an attached table.

**Cause.** None of them is a part of the transaction's commit to the root.

**Fix.** After `BEGIN`, an expiry always waits for the commit. If it fails and was the transaction's only change, `COMMIT` fails, where a warning would have hidden it.

**Cost.** A client that never commits no longer expires anything.

**What is left.** Users, exports and attached tables, which were not tried. To refuse them would stop dbt, which sends every statement in a block. One attached table's draft could be kept until `COMMIT`.
That needs savepoints for the draft, and a rule for a block that also changes our own tables, since no commit spans two catalogs.
It was designed, and not built. The obstacle is that an `OpenTable` has one fixed base. Under `READ COMMITTED`, later statements would miss other engines' acknowledged rows, and a copy that is followed by `DROP` could lose them.
So the draft must first learn to move to a new base at each statement, as one at home does.

**Test.** `tests/test_expiry.py::test_an_expiry_after_begin_waits_for_the_commit_even_if_the_table_is_unchanged`, `tests/known_issues/test_lake.py::test_a_failed_transaction_leaves_an_attached_table_as_it_was`

**Found by** the outside review of known issues at a3f88f76.
