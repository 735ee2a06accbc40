# A rollback to a version ignores its transaction (m1e, m1g)

**Found by** the outside test of the core at 8ec91400.

**m1e.** After `SELECT ... FOR UPDATE` and another session's insert, `CALL rollback_to_version` succeeded, and the unseen row left the table. Every other change checks the watched tables, and `CALL` did not.
It does now, and the rollback checks them again inside its commit.

**m1g.** Under `REPEATABLE READ`, later statements saw the table as it was before the transaction's own call, since the call commits by itself and the snapshot stays. A `DELETE` then missed its row.
Such a use of the table is refused now, with a hint. Moving one table ahead in the snapshot was rejected: its columns and its versions may have been changed by others since.

**Tests.** `test_versions_in_blocks_and_views.py`.
