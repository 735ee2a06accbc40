# `REPEATABLE READ` and `FOR UPDATE` are ignored for attached tables and folders

Wrong answer. Fixed.

**How it showed.** A transaction's second `SELECT` saw what another party had committed since its first.

**Cause.** Each statement asked the catalog anew.

**Fix.** A snapshot remembers each such table as it first read it. It also sees its own inserts, or fails with 40001 if another
writer's commit came in between. `FOR UPDATE` is refused.

**Test.** `tests/test_attached_faults.py::test_repeatable_read_holds_for_an_attached_table_and_shows_its_own_inserts`,
`tests/test_exports.py::test_repeatable_read_lists_a_folder_once_and_shows_its_own_exports`

**Found by** the outside review of 5eb2023.
