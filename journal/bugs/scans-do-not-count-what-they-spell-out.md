# Scans do not count elements, missing members or values of fixed length

Broken promise. Fixed.

**How it showed.** On a worker of 256 MiB, a JSON line with six million numbers restarted it. So did a list of structs in a file that lacks most of their
members. Binary values of 100 kB each, stored once in a dictionary, got 53200.

**Cause.** Batches were sized by what the file stores. None of these is stored at anything like its size in memory.

**Fix.** A scan of text counts the elements of its lists and maps. A scan of Parquet counts the members that it fills in, and a fixed length for every row.

**Test.** `tests/test_wide_and_uneven.py::test_a_line_with_millions_of_elements_is_counted_before_it_is_converted`,
`test_members_that_a_file_lacks_are_filled_in_a_few_rows_at_a_time`, `test_long_values_of_fixed_length_can_be_read_from_a_dictionary`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
