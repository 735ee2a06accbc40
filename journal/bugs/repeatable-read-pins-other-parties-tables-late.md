# `REPEATABLE READ` sees an attached table or a folder as it is when first read, not at the first statement

Broken promise. Fixed, as far as a change can be detected.

**How it showed.** A transaction begins and runs a query. Another party appends to an attached table, and the transaction's first read of
that table has the new rows. After its own export to a folder, the transaction also saw whatever others had put there.

**Cause.** The snapshot is a root of our own catalog, which says nothing of other parties' tables.

**Fix.** The snapshot notes its time, and a later statement's first read goes by dates. Each service's dates are compared with its own clock,
as the `Date` of its answers gives it.

- An attached table is taken back along its log, with its current columns. The log is dated by the writers' clocks, so a commit is left out only
  with proof that it came later: this coordinator sent it later, or the store dates its manifest list beyond the doubt that whole seconds leave.
  Without that proof, or if the log has a gap, or if the store dates the snapshot that would be read later, the read fails with 40001.
- On S3, the files of our own cluster's later exports are left out, and any other file that is dated later gives 40001, since it may have replaced one.
- In a local folder, the time of the last change of a file, or of a folder that the pattern looks into, gives 40001. It shows deleted files, and cannot be set.
- A folder that the transaction has listed keeps that listing, by whatever pattern it is named later, plus its own exports. A wider listing that lacks a file which was seen before gives 40001.
- What is read must be proven earlier, and not merely be dated no later. So a date within S3's second of the snapshot gives 40001, unless this cluster wrote the file itself.
  For an attached table that holds for the metadata file too, which shows a commit that was under way and a tag that was moved.

Earlier forms of this gave wrong answers of their own. A coordinator whose clock was behind left out commits from before the transaction, and so did a writer
whose clock was under a second ahead. A table that was appended to and then replaced gave its old rows under the new columns, and one that was made again gave none.
Refusing every table that has changed was tried too. But a long report could then never read a table that is written every minute.

**What no reader can detect.** An object that was deleted, or a table that was renamed, before the transaction first looked there. [The argument](../one-state-of-a-folder.md#what-no-reader-can-detect).

**Cost.** A transaction fails with 40001 if a later statement is the first to read a branch, a tag or a folder that another program has changed since two seconds before the first statement.
So it does for an attached table that another program changed within two seconds of that statement, on either side. Each such read asks the store for up to three dates.

**Test.** `tests/test_attached_faults.py::test_repeatable_read_sees_attached_tables_as_they_were_at_the_first_statement` and the four after
it, the tests of `REPEATABLE READ` in `tests/test_exports.py` and `tests/test_file_values.py`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
