# `REPEATABLE READ` sees an attached table or a folder as it is when first read, not at the first statement

Broken promise. Partly fixed.

**How it showed.** A transaction begins and runs a query. Another party appends to an attached table, and the transaction's first read of
that table has the new rows. After its own export to a folder, the transaction also saw whatever others had put there.

**Cause.** The snapshot is a root of our own catalog, which says nothing of other parties' tables.

**Fix.** The snapshot notes its time. An attached table that a later statement first reads is taken back along its log to that time, with
its current columns. The log is dated by the writers' clocks, and one that is ahead would hide a commit that came earlier. So the store's
date for the first commit that is left out must agree, and the date may not lie in the future. If not, or if the log has a gap, the read
fails with 40001. In a folder, the files of our own cluster's later exports are left out, and any other file that is dated later gives
40001, since it may have replaced one. A folder that the transaction has listed keeps that listing, plus its own exports.

The first form of this gave three wrong answers of its own. A coordinator whose clock was behind left out commits from before the
transaction. So its time must now agree with the `Date` of the catalog's answer, or only a table that has not changed is read. A table that
was appended to and then replaced gave its old rows under the new columns, so the current snapshot must descend from the one that is read.
And a transaction saw part of its own export that had failed.

What is left cannot be fixed. A listing shows no trace of a file that was deleted, nor of when one was moved in with its old date, and it
dates files on S3 only to the second. The REST protocol has no moment for a whole catalog, so a commit that was under way at the first
statement, or whose writer's clock is behind, is seen. To know more, the first statement would have to list every folder and load every
table that a later one might name.

Dates of answers and of objects have whole seconds, so a clock that is wrong by less than one can hide a commit from the last second
before the first statement. To exclude that, every commit in the two seconds after it would have to give 40001, also where all clocks are
right. Most transactions are shorter than that, so they would never be taken back at all.

**Cost.** A transaction fails with 40001 if it first reads a folder, or a branch, that another program has written to since its first
statement. So it does for any attached table that has changed, if the coordinator's clock and the catalog's disagree.

**Test.** `tests/test_attached_faults.py::test_repeatable_read_sees_attached_tables_as_they_were_at_the_first_statement` and the two after
it, `tests/test_exports.py::test_repeatable_read_sees_no_part_of_its_own_export_that_failed`,
`tests/test_file_values.py::test_repeatable_read_sees_a_folder_as_it_was_at_the_first_statement_or_fails`, and for what is left,
`tests/known_issues/test_lake.py::test_repeatable_read_notices_a_file_that_was_deleted_after_the_first_statement` and the one after it
