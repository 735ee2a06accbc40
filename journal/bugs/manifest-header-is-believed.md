# A manifest's header is believed over its table's metadata

Wrong answer. Fixed.

**How it showed.** A table that Spark had taken over from Hive showed the month as the year. One that DuckDB 1.4 had written to was called damaged.

**Cause.** Those writers put a wrong schema into the header, which Iceberg's own reader ignores.

**Fix.** Manifests are read and rewritten by the table's schema and partition spec. [The design](../trusting-other-programs.md).

**Test.** `tests/test_other_writers.py::test_a_manifest_is_read_and_rewritten_by_its_tables_schema_whatever_its_header_says`

**Found by** trying other engines' bug reports.
