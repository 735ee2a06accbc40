# One column of a wide table cannot be summed

Broken promise. Fixed.

**How it showed.** `SELECT sum(c0)` of 200 columns and 2 million rows got 53200 on the worker of 512 MiB that had written them.

**Cause.** A decoded footer that was larger than the footer cache evicted everything and then itself. The scan asked for it anew
for each split, up to 64 ahead, and reserved none of the copies.

**Fix.** Neighbouring splits of a file share one footer, which is reserved for as long as a row group uses it. The look-ahead
fetches only files' tails. An entry that cannot stay in a cache evicts nothing. Writers end a file at 8,000 column chunks, so our
own footers stay small.

**Cost.** A scan waits one more round trip for an uncached footer of over 64 KiB. Very wide tables get more files.

**Test.** `tests/test_wide_and_uneven.py::test_one_column_of_a_wide_table_can_be_summed`,
`test_one_column_of_a_file_with_many_row_groups_can_be_summed`.

**Found by** the outside review of 5eb2023.
