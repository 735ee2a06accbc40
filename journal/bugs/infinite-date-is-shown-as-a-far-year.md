# An infinite date from another system is shown as a far year

Wrong answer. Fixed.

**How it showed.** DuckDB's `infinity`, from a file or an ingestion, was sent as 5881580-07-11. An infinite timestamp was `infinity` in a cast to text, but a time in the year 294247 as a result.

**Cause.** Only the cast of a timestamp knew the numbers that stand for infinity.

**Fix.** The functions that write dates and timestamps know them, for casts and for both formats of PostgreSQL's protocol. SQL still cannot spell such a value.

**Test.** `tests/test_stored_values.py::test_an_infinity_from_another_system_is_sent_as_one`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
