# A drill of a3f88f76's backup that names one live store deletes live files

Lost data. Fixed, but for one case.

**Found** by the outside test of the fixes up to bd3c2388 (k6a). The drill was not refused, and its `DROP TABLE` deleted the live table's files.

**Cause.** [The check](drill-names-a-live-store.md) passed any root without addresses, and a3f88f76 noted none.

**Fix.** Each store's mark has the addresses too, and every list that a mark or the root knows is checked. So a live store that has been upgraded speaks for itself.
Where nothing has addresses, a list is refused if the incarnations show both a folder that was copied and one that was not.
Using that rule alone for old roots was rejected: it would refuse a restore in which one store is not put back.

**Left.** The live cluster still runs a3f88f76, and the drill has snapshots of whole volumes at the same paths, or has been served by a3f88f76 too. Its marks then look like those of stores that have restarted.
`tests/known_issues/test_old_drills.py` shows that.

**Cost.** A store cannot move in the same step as the upgrade from a3f88f76. A mark grows by the list, and is written once more when that changes.

**Test.** `test_a_drill_of_an_earlier_releases_backup_that_names_one_live_store_is_refused` in `tests/test_drills.py`.
