# One Flight message fills the coordinator

Crash. Fixed.

**How it showed.** A million ids ingested into a table of 200 columns took over 2 GiB. So did a dictionary of 1 MB, a zstd batch
of 60 kB, and a parameter that was a list of two billion nulls.

**Cause.** A message was charged at the size that it was sent in. It was then decompressed, converted and filled out to whole
rows, all at once.

**Fix.** The sizes in a message's header are charged before it is decoded, with the dictionaries that the decoder keeps.
Ingestion, `COPY` and `INSERT ... VALUES` convert slices of about 4 MiB, measured as whole rows that share nothing. One row, also
of parameters, may take 64 MiB.

**Cost.** The rows of a large batch are copied once more.

**Test.** `tests/test_coordinator_memory.py::test_a_batch_of_few_of_a_tables_columns_is_ingested_in_slices`,
`test_a_batch_whose_rows_share_a_long_string_is_ingested_in_slices`, `test_a_small_message_that_decodes_to_gigabytes_is_refused`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
