# Other Iceberg tools can change the rows of a materialized view

Wrong answer. Fixed.

**How it showed.** PyIceberg appended to one, and it then had rows that its query had never given. Every other way in refuses that.

**Cause.** To the Iceberg catalog a materialized view was a table like any other.

**Fix.** A commit that moves its main branch is refused, unless it is a compaction.

**Test.** `tests/test_iceberg_commits.py::test_another_tool_cannot_change_the_rows_of_a_materialized_view`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
