# A rollback left cursors, portals and modes behind

Wrong answer. Fixed.

**How it showed.** Cursors and portals gave rows that had been rolled back, and a bound `INSERT` ran after its transaction. `READ ONLY`
outlasted its savepoint. `ON COMMIT DROP` dropped a later table of that name. A portal took its snapshot at `Execute`, and `FETCH 0` gave no
row.

**Cause.** A savepoint held only the settings and the catalog.

**Fix.** Cursors and portals are stamped, and a rollback closes those that came after its mark, which holds the mode too. `ON COMMIT DROP`
is a change of the transaction, by folder. A query's portal starts at `Bind`. `FETCH 0` is refused.

**Test.** `tests/test_transactions.py::test_a_rollback_takes_back_cursors_modes_and_on_commit_drop`,
`tests/clients/test_postgres_wire.py::test_a_portal_reads_from_its_bind_and_ends_with_its_savepoint_or_transaction`

**Found by** the outside review of 5eb2023.
