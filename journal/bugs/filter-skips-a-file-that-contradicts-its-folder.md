# A filter skips a file outside the sample that contradicts its folder

Wrong answer. Fixed.

**How it showed.** Of 200 files, one in `day=101` held `day` 7. A query showed its row with 7, and `WHERE day = 7` found nothing.

**Cause.** If the sampled files agreed with their folders, all the others were taken to agree too.

**Fix.** One of the two wins for the whole query, so that no two answers disagree.

Where the sampled files hold the column, the files win. Folders then rule files out only if every file was sampled or was written by our own
export, which names the folder from the rows. Otherwise each file's footer decides.

If no sampled file holds the column, as with Hive and Spark, the folders win, as they always do in DuckDB and pyarrow. Both of those find
nothing for `day = 7`, and so do we. They also show 101 in place of the stored 7, where we fail and name both values. `union_by_name =>
true` puts every file into the sample. [The folder for null](filter-skips-values-in-the-folder-for-null.md) was an exception to this, and is
mended too.

Letting the files win always was tried on 3,000 local ones. It took 1.1 s for 0.3 s, and one damaged file anywhere failed every query. It
would also break the promise that a folder which a filter rules out is not opened: a listing gives only names, sizes and times, and any line
of a JSON file may have the key.

**Cost.** In another program's folder of over 128 files that hold their folders' column, a filter reads every footer.

**Test.** `tests/test_file_values.py::test_a_filter_finds_a_file_outside_the_sample_that_contradicts_its_folder` and
`::test_a_file_outside_the_sample_may_not_contradict_a_folder_that_filters_believe`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
