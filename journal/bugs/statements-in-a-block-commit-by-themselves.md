# Some statements commit by themselves inside a transaction

Broken promise (kn70). Open.

**How it showed.** After `BEGIN`, `ROLLBACK` could not undo `expire_versions`, an export, or a change to a user or an attached table.

**Cause.** None of them is a part of the transaction's commit to the root.

**A fix was undone.** In ef8133d3, an expiry after `BEGIN` always waited for the commit. It then took the version that was current at its call, if anyone had written since (k3b).
A fix must fix the kept versions at the call.

**What is left.** Users, exports and attached tables, which were not tried. To refuse them would stop dbt, which sends every statement in a block. One attached table's draft could be kept until `COMMIT`.
That needs savepoints for the draft, and a rule for a block that also changes our own tables, since no commit spans two catalogs.
It was designed, and not built. The obstacle is that an `OpenTable` has one fixed base. Under `READ COMMITTED`, later statements would miss other engines' acknowledged rows, and a copy that is followed by `DROP` could lose them.
So the draft must first learn to move to a new base at each statement, as one at home does.

**Test.** `tests/known_issues/test_lake.py::test_a_failed_transaction_leaves_an_attached_table_as_it_was`

**Found by** the outside review of known issues at a3f88f76.
