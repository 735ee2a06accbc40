# A commit that is tried while the second store is read-only holds up every read

Hang. Fixed.

**How it showed.** The second store's disk refused writes, and reads went on. After one `CREATE VIEW`, every statement that uses the catalog waited.

**Cause.** A commit first checks that the second store answers, but only by reading. It then lands on the first store, and nothing may be read until its copy is written.

**Fix.** The check now writes a small object, unless the commit has just raised the stores' marks, which shows the same. The commit waits there, before anything is in doubt.
A disk that fails in the moment between the check and the copy still holds up reads, like a store that dies then. Undoing the commit on the first store would not be safe: its copy may yet land, and would come back if the first disk were lost.

**Cost.** With several stores, a commit that adds no files takes one more synced write, as does the start of a write. The second store has a new object, `catalog/root-probe.json`.

**Test.** `tests/test_failing_disks.py::test_reads_go_on_after_a_commit_is_tried_while_the_second_store_is_read_only`

**Found by** a tester of the core.
