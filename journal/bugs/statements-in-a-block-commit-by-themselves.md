# Some statements commit by themselves inside a transaction

Broken promise (kn70). Ended by [a rule](../blocks-destroy-nothing.md).

**How it showed.** After `BEGIN`, `ROLLBACK` could not undo `expire_versions`, an export, or a change to a user or an attached table.

**Cause.** None of them is a part of the transaction's commit to the root.

**A fix was undone.** In ef8133d3, an expiry after `BEGIN` always waited for the commit. It then took the version that was current at its call, if anyone had written since (k3b).
A fix must fix the kept versions at the call.

**Test.** `tests/test_attached_blocks.py`

**Found by** the outside review of known issues at a3f88f76.
