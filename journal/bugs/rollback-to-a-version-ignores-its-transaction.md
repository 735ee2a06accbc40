# A rollback to a version ignores its transaction (m1e, m1g)

**Found by** the outside test of the core at 8ec91400.

**m1e.** After `SELECT ... FOR UPDATE` and another session's insert, `CALL rollback_to_version` succeeded, and the unseen row left the table. Every other change checks the watched tables, and `CALL` did not.
The rollback now checks them inside its commit.

**m1g.** Under `REPEATABLE READ`, later statements saw the table as it was before the transaction's own call, since the call commits by itself and the snapshot stays. A `DELETE` then missed its row.
Such a use of the table is refused now, with a hint. Moving one table ahead in the snapshot was rejected: its columns and its versions may have been changed by others since.

**n1d.** The outside test of these fixes found that a second `CALL` then conflicted with the transaction's own rollback. The watch now moves to the version that the rollback committed. A check in every `CALL` was dropped, since a transaction's own expiry also breaks its watch.

**Tests.** `test_versions_in_blocks_and_views.py`.
