# A plain folder below `year=2024` makes that column null

Wrong answer. Fixed.

**How it showed.** The rows of `year=2024/batch/a.parquet` had no year, in place and loaded, so `WHERE year = 2024` missed them. DuckDB
gives them one.

**Cause.** To keep unrelated folders high up in a path from giving columns, the search went up from the file and stopped at the first plain
name.

**Fix.** Every folder below the path that the user names counts. Only above it does a plain name end the search. Where several are named,
as by a shell's wildcards, that path is the part that they share.

**Test.** `tests/test_file_values.py::test_a_folder_gives_its_column_to_the_files_at_any_depth_below_it` and the one after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
