# Long strings in one Parquet page make a worker restart

Crash. Fixed.

**How it showed.** A zstd page held a thousand strings of 300 kB. A query that wanted only a short string after them made a worker of 256 MiB restart.
So did reading a page in which ten strings of 30 MiB came before many empty ones.

**Cause.** Strings were skipped by reading 1,024 at a time into a buffer that nobody had reserved. A batch that was read was reserved by the page's
average length, and its buffer then doubled for as long as needed.

**Fix.** Skipping follows the lengths, and holds 8 kB. A buffer that outgrows both its estimate and 8 MiB is reserved before it grows.

**Test.** `tests/test_wide_and_uneven.py::test_long_strings_that_lie_together_in_one_page_are_skipped_or_reserved`.

**Found by** a developer, reading the code.
