# A Parquet page that inflates restarts workers

Broken promise. Fixed.

**How it showed.** A gzip or Brotli page that held a gigabyte and claimed to be small restarted a worker at each try. So did an
honest file of long strings in `DELTA_BYTE_ARRAY`, a page in LZ4's frame format, and a header that stated a second, larger size.

**Cause.** The `parquet` crate decompresses all there is, and then compares sizes. Strings that share a prefix were counted as 16
bytes each.

**Fix.** We decompress every codec ourselves, up to the size that was reserved. That also reads pages of several blocks in Hadoop's LZ4, some of which the crate called damaged.
The prefix and suffix lengths of a page are added up and
reserved, and such columns are decoded a few rows at a time. The size in the footer was tried as a bound first, but pyarrow's
leaves the prefixes out.

**Cost.** Strings in `DELTA_BYTE_ARRAY` are decoded more slowly, and also for rows that a filter drops.

**Test.** `tests/test_wide_and_uneven.py::test_a_page_that_inflates_beyond_its_stated_size_is_refused_without_a_restart`,
`test_a_gigabyte_of_strings_that_share_one_prefix_can_be_read`, `test_no_codec_and_no_header_makes_a_page_larger_than_was_reserved`.

**Found by** the outside review of 5eb2023.
