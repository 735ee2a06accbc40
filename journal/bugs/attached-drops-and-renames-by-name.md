# Drops and renames in an attached catalog hit the wrong table, or skip checks

Lost data, security and wrong acknowledgements (j2b, j2c, j2d, j2e, j2h, j2i). Fixed.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| j2b | A late request dropped the next table of that name | Only a table that had been read was set aside | Every drop and rename sets the table aside. The cleaner undoes a late first step, and a late last step finds nothing |
| j2c | After a disconnect or a crash, the next table had the old one's grants | Rights were changed only afterwards, and as the user | Rights are first tied to the table's UUID. The commit afterwards checks no user, and the cleaner completes it for a rename |
| j2d | A drop outlasted its user's demotion | Each statement had its own checks | `permit_change` checks the epoch and the user before each request |
| j2e | Cancels were ignored | The same | They run under `commit_unless`, and are seen through only from their first request |
| j2h | A table came back after `DROP TABLE IF EXISTS` | A table that was aside counted as missing | `load_settled` waits for the other statement, or gives the name back |
| j2i | `DROP TABLE IF EXISTS` dropped nothing | A 404 for the rename's route counted as a missing table | While the table is there, that refusal is 0A000 |

**Cost.** A drop or rename takes one more rename, a few looks and up to two more commits, and the cleaner looks for its temporary name about twenty times in the next hour.
Other engines can find a renamed table under neither name for a moment. A catalog that keeps dropped tables keeps them under the temporary name.
After a drop that failed, the grants stay tied to the table, and end if another engine replaces it.

A table that cannot be renamed or loaded is [no longer dropped](../never-drop-by-name.md).

**Test.** `tests/test_attached_names.py`. The first case of j2c interrupted the first request, which now leaves the table in place. Ours matches `is_last_step` instead, and also checks that the grant follows a rename.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
