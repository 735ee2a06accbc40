# A commit that meets a damaged copy of the root ends in a plain error, and has landed

Lost data. Fixed.

**How it showed.** One bit flipped in the second store's copy of the root. `DROP TABLE` or `COMMIT` then gave XX001 with no word of doubt, and had happened.
Every read failed from then on, though the first store was whole.

**Cause.** The commit did say that it may have been saved. Two callers then looked for a better explanation of the damage, and gave that error in its place.
And a damaged copy was never written over.

**Fix.** An error is replaced through one function, which keeps the doubt. A damaged root or copy counts as lost if the other is whole, so it is
replaced as after an empty disk. One whose checksum is right and that cannot be read is a later version's, and is left alone.
A damaged mark still needs the operator: it gives an error that names it.

**Test.** `tests/test_damage.py::test_a_commit_that_meets_a_damaged_copy_of_the_root_is_acknowledged`, `test_a_damaged_root_is_replaced_by_the_other_stores`, and
`a_change_stays_in_doubt_when_its_error_is_explained` in `crates/catalog/src/root.rs`

**Found by** a tester of the core.
