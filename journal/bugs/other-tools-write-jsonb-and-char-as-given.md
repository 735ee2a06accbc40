# `jsonb` and `char(n)` that another Iceberg tool wrote are compared as text

Wrong answer. Fixed.

**How it showed.** PyIceberg appended `{"b":1, "a":2}` to a `jsonb` column, and `'ab  '` to a `char(4)`. Filters for those values missed the rows, and
`GROUP BY` made groups of their own for them. Text that was not JSON was passed on as JSON.

**Cause.** Both are plain strings to other tools, and our operators expect one spelling of each value. A scan made JSON canonical only in files
without field ids, which it took to be the only ones that no statement had written.

**Fix.** A scan does that, and drops padding, in every file that lacks our checksums too. Such columns prune by no partition value, and the lower
bounds of a `char(n)` are cut so that they hold without padding.

**Cost.** Other tools' JSON is parsed at each scan. A `bucket` of a `char(n)` skips no file.

**Test.** `tests/test_iceberg_commits.py::test_jsonb_that_another_tool_writes_is_compared_by_its_value`,
`tests/test_iceberg_commits.py::test_padding_that_another_tool_writes_does_not_count_in_a_char_column`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
