# A commit is acknowledged without its files

Lost data (op15). Open, and no fix has been tried.

**How it showed.** The first store was killed during a commit's withdrawal, the write's files were deleted from both stores, and the store was started again. In 5 of 12 tries the write succeeded, and the table could not be read.

**Cause (read).** `storage/src/conditional.rs` accepts a repeated write across a store's restart, so the files are not checked again.

**Test.** None yet. `test_witnesses.py -k refused_after_its` at c3385977 shows it.

**Found by** a first version of that test.
