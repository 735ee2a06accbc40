# A commit that is tried while the second store is read-only holds up every read

Hang. Open.

**How it showed.** The second store's disk refused writes, and reads went on. After one `CREATE VIEW`, every statement that uses the catalog waited.

**Cause.** A commit first checks that the second store answers, but only by reading. It then lands on the first store, and nothing may be read until its copy is written.

**Fix.** None was tried. The check would have to write, which costs every commit one more synced write.

**Test.** `tests/known_issues/test_failing_disks.py::test_reads_go_on_after_a_commit_is_tried_while_the_second_store_is_read_only`

**Found by** a tester of the core.
