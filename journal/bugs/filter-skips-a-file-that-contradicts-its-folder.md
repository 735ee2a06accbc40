# A filter skips a file outside the sample that contradicts its folder

Wrong answer. Partly fixed.

**How it showed.** Of 200 files, one in `day=101` held `day` 7. `WHERE day = 7` found nothing.

**Cause.** If the sampled files agreed with their folders, all the others were taken to agree too.

**Fix.** Where the sampled files hold the column, folders rule files out only if every file was sampled or was written by our own
export, which names the folder from the rows. Otherwise each file's footer decides.

If no sampled file holds the column, as with Hive and Spark, it is the folders' column. Reading a file that contradicts its folder is
then an error, so no query shows the other value, but a filter for that value does not open the file. Only opening every file could
find it, and `docs/lake.md` promises that they stay closed. `union_by_name => true` does open them. The same goes for an exported file
that someone has moved to another folder.

Opening every file was tried on 3,000 local ones. It finds the row, in 1.1 s for 0.3 s, but then one damaged file anywhere fails every query.
A listing gives only names, sizes and times, so nothing short of opening a file shows that it holds the column.

**Cost.** In another program's folder of over 128 files that hold their folders' column, a filter reads every footer.

**Test.** `tests/test_file_values.py::test_a_filter_finds_a_file_outside_the_sample_that_contradicts_its_folder`, and for what is left,
`tests/known_issues/test_values.py::test_a_filter_finds_the_only_file_that_holds_its_folders_column`
