# An open transaction went by its own old copy of an object's rights

Security hole. Fixed.

**How it showed.** After `BEGIN; GRANT ... ON x`, the transaction kept the owner and grants of `x` for whatever had that name later, and
outlasted a revocation. A replaced view could commit under a later owner, and read with their rights.

**Cause.** A transaction's changes are kept by name, and hid the catalog's without being compared with it.

**Fix.** Before each statement, every name, schema and list of rights that the transaction has changed must still be what it changed, or the
statement fails with 40001. A grant is tied to the object that had the name, and replacing a view records its list.

**Test.** `tests/clients/test_rights.py::test_a_transaction_cannot_go_by_its_own_old_copy_of_an_objects_rights`

**Found by** the outside review of 5eb2023.
