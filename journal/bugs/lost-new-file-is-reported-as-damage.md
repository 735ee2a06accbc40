# A write whose new file a store has lost fails as if a table were damaged

Broken promise. Fixed.

**How it showed.** In the random test of a single disk that goes back, an `INSERT` once failed with XX001, "manifest ... is missing from the store".
Nothing that had been saved was lost, and the documents promise 58030.

**Cause.** Only the commit looked for lost files. Before that, a write reads its data files' footers, and sometimes its own new manifest.
`UPDATE`, `DELETE` and `MERGE` also read their scratch files.

**Fix.** If one of those reads fails, the same look is taken.

**Test.** `tests/test_old_disks.py::test_a_write_that_finds_its_own_new_file_gone_reports_no_damage`. `test_a_write_that_misses_a_file_of_its_own_reports_no_damage` also covers the manifest.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
