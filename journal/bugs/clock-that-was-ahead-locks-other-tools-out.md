# After a commit by a coordinator whose clock was ahead, other tools cannot write to that table

Broken promise. Partly fixed.

**How it showed.** PyIceberg was refused with "Invalid snapshot timestamp", also once the clock was right. The coordinator had started with its clock 400 days ahead.

**Cause.** Iceberg lets no snapshot be dated over a minute before the last. Our own commits keep the later date, and another tool's has the date of its own clock.

**Fix.** The catalog dates another tool's snapshot as it dates ours: no earlier than the table's last change, and not in the future.

That was not enough for Spark, which makes the same check before it sends anything. So while a table's last change lies in the future, the
catalog's answers give the present for it, and leave out the log of snapshots. A log with other dates would find the wrong version for a time.
The stored metadata keeps its dates. `REPEATABLE READ` no longer takes an attached table without a log for one that has not changed.

**Still open.** Spark's `expire_snapshots` fails on such a table, with `NoSuchElementException`, since it wants a log that ends in the current
snapshot. It refuses that entry's stored date, and any other would be a guess: it may be the cluster's clocks that are behind. `CALL expire_versions` works.

**Cost.** Until that date, other tools can name such a table's versions only by their ids, tags and branches.

**Test.** `tests/test_clocks.py::test_another_tool_can_write_after_a_coordinator_whose_clock_was_ahead`, `tests/test_spark.py::test_spark_can_write_after_a_coordinator_whose_clock_was_ahead`,
`tests/test_iceberg_commits.py::test_a_tool_whose_clock_is_ahead_dates_no_version_in_the_future`, and for what is open
`tests/known_issues/test_lake.py::test_spark_can_expire_versions_after_a_coordinator_whose_clock_was_ahead`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
