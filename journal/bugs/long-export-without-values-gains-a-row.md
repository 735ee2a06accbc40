# A long export without values gains its header as a row

Wrong answer (k2h), left by [an earlier fix](export-without-values-gains-its-header-as-a-row.md). Fixed.

**How it showed.** 300,000 nulls in a column `"2024"` were read back as 300,001 rows.

**Cause.** The mark of carriage returns counted only if the reader saw the file's end, so only short files got it.

**Fix.** 65,536 of them count too, whatever follows.

**Cost.** Such a file has two kinds of line ending.

**Test.** `test_an_export_that_begins_with_many_nulls_gains_no_row` in `tests/test_reading_back.py`

**Found by** the outside test of files at a7c98394.
