# A table whose long values lie together cannot be read or written again

Broken promise. Fixed.

**How it showed.** Scanning lists of 400 kB among short ones restarted the worker. So did long strings beside a list or under LZ4,
and `DELETE` or `COPY TO` of such a table.

**Cause.** Batches were sized by the average row, and could not be cut short once any column used the `parquet` crate's decoder.
Only one page of a batch's strings was reserved. Writers encoded a batch whole before they counted it.

**Fix.** If a row group's strings and lists come to more than 48 MiB, the largest columns say how many rows fit in each batch. The
crate's batch size is fixed, so it decodes those in pieces of up to eight rows, which are joined until the batch is full. All the
pages that a batch keeps alive are reserved. Large batches are split before a writer.

**Cost.** Such columns are decoded more slowly if they are nested, and also for rows that a filter drops.

**Test.** `tests/test_wide_and_uneven.py::test_a_table_whose_long_lists_lie_together_can_be_read`,
`test_a_file_of_long_strings_can_be_read`, `test_a_table_whose_long_strings_lie_together_can_be_written_again`.

**Found by** the outside review of 5eb2023.
