# A declared column is null although a folder above the files gives it

Wrong answer. Fixed.

**How it showed.** `read_parquet('year=2024/batch/*.parquet', columns => 'n int, year int')` had a null year. Naming another year's files as well gave both their years.

**Cause.** Above the path that is named, [a plain folder ends the search](plain-folder-hides-the-columns-above-it.md), so that a folder which is far up adds no column by accident.
But a declared column is no accident.

**Fix.** Any folder of the path fills a declared column that the sampled Parquet or JSON files lack. In CSV, declared columns are the fields, so a missing one was already an error.

**Test.** `tests/test_file_values.py::test_a_declared_column_is_filled_by_a_folder_at_any_height`.

**Found by** a developer, reading the code.
