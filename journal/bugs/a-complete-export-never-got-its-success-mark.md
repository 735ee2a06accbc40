# A complete export never got its `_SUCCESS` file

Broken promise. Fixed.

**How it showed.** A client hung up just as its export ended. The folder had all of its rows, and our queries read them. Other
programs waited for `_SUCCESS` for ever, and a repeat was refused because the folder was not empty.

**Cause.** The commit that makes the files wanted and the writing of the mark are two steps, and only the statement knew of the second.

**Fix.** That commit also records that the mark is due. If the statement does not get to write it, the cleaner in `staging.rs` does,
also in a successor. Whoever writes it takes it out of the record, so that it does not come back in a folder that was emptied later.

**Cost.** One more commit to the root for each export to a folder, and a new member, `unmarked`, in the root's `leftovers`.

**Test.** `tests/test_exports.py::test_a_complete_export_gets_its_success_mark_from_the_next_coordinator`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
