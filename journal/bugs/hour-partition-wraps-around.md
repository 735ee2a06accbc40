# `hour()` wraps around after the year 246953, so the wrong files are skipped

Wrong answer. Fixed.

**How it showed.** A row with DuckDB's `infinity` was missed, and a far bound found nothing.

**Cause.** The hour was cut to 32 bits, and pruning trusts it to keep order.

**Fix.** Such a row is refused, and such a bound rules out nothing. A file that already has a wrapped hour is not skipped by
its partition, provided that its column's bounds show the far value.

**Test.**
`tests/test_iceberg_metadata.py::test_a_value_whose_partition_is_out_of_range_is_refused_and_a_far_bound_rules_out_no_hour`,
`tests/test_iceberg_metadata.py::test_a_file_whose_hour_another_writer_wrapped_around_is_not_skipped`

**Found by** the outside review of 5eb2023.
