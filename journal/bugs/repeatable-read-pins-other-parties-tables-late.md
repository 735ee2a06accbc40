# `REPEATABLE READ` sees an attached table or a folder as it is when first read, not at the first statement

Broken promise. Partly fixed.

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
- A folder that the transaction has listed keeps that listing, plus its own exports.

Earlier forms of this gave wrong answers of their own. A coordinator whose clock was behind left out commits from before the transaction, and so did a writer
whose clock was under a second ahead. A table that was appended to and then replaced gave its old rows under the new columns, and one that was made again gave none.
Refusing every table that has changed was tried too. But a long report could then never read a table that is written every minute.

**What is left.** A change that leaves no date is seen: an object on S3 that was deleted, a table that was renamed into place, a tag that was moved to an old snapshot,
a commit that was under way at the first statement, or a local file deleted from a folder to which the transaction itself has exported.
So is one that S3's whole seconds, or a clock that is under five seconds wrong, date before the snapshot.

No reading rule can mend that on S3. A bucket from which an object was deleted just before the first statement, and one from which it was deleted just after,
give the same answers to every later request, and the right results differ. So either the first statement lists every location and loads every attached
table, which has no bound, or every later first read is refused. That would refuse any report of two queries for good, since a retry does the same again.

**Cost.** A transaction fails with 40001 if it first reads a branch or a folder that another program has written to since its first statement, or
a local folder that has gained or lost any entry. So it does for an attached table if another program's next commit came within two seconds of that statement.
Each such first read asks the store for one or two dates.

**Test.** `tests/test_attached_faults.py::test_repeatable_read_sees_attached_tables_as_they_were_at_the_first_statement` and the four after
it, the tests of `REPEATABLE READ` in `tests/test_exports.py` and `tests/test_file_values.py`, and for what is left,
`tests/known_issues/test_lake.py::test_repeatable_read_notices_a_file_that_was_deleted_after_the_first_statement`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
