# An export that fails leaves files, and queries read them as the whole

Broken promise. Fixed.

**How it showed.** After an outage or a crash, a folder gave 75 of its 100 rows, and the hidden folder stayed for ever. Inserts
into other catalogs left their files too.

**Cause.** What to undo was known only in memory, and was tried once.

**Fix.** The root records each write outside the cluster before its first byte. `staging.rs` deletes what the record names, again
and again for an hour, also in a successor. Our queries pass over an export's files until the root says that it is complete. Other
programs can see a part meanwhile, and should wait for `_SUCCESS`.

**Cost.** The root has a new member, `leftovers`. Each such write commits to it two or three times, and so needs our own store.

**Test.** `tests/test_exports.py::test_an_export_that_fails_in_an_outage_leaves_nothing`,
`tests/test_exports.py::test_a_copy_that_was_under_way_when_the_export_failed_leaves_nothing`,
`tests/test_exports.py::test_an_export_whose_coordinator_dies_is_read_whole_or_not_at_all`,
`tests/test_exports.py::test_an_export_to_a_local_folder_leaves_nothing_when_its_coordinator_dies`,
`tests/test_attached_faults.py::test_the_files_of_an_insert_whose_coordinator_dies_are_deleted`

**Found by** the outside review of 5eb2023.
