# `COPY FROM` drops rows

Lost data. Fixed.

**How it showed.** With carriage returns as line ends, the whole file was the header. What followed a binary trailer was
ignored.

**Cause.** Only a line feed ended a line, and the end of the data was believed whatever came after.

**Fix.** The first line shows how lines end, and a bare carriage return in other data is an error. So are data after a binary
trailer, or after `\.` in CSV. A header whose quote is never closed is an error too: at first this fix took all the data for it.

**Test.** `tests/test_stored_values.py::test_copy_reads_every_line_or_none`

**Found by** the outside review of 5eb2023.
