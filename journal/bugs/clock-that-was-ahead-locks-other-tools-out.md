# After a commit by a coordinator whose clock was ahead, other tools cannot write to that table

Broken promise. Open.

**How it showed.** PyIceberg was refused with "Invalid snapshot timestamp", also once the clock was right. The coordinator had started with its clock 400 days ahead.

**Cause.** Iceberg lets no snapshot be dated over a minute before the last. Our own commits keep the later date, and another tool's has the date of its own clock.

**Fix.** None has been tried. The catalog could date another tool's snapshot as it dates ours.

**Test.** `tests/known_issues/test_outages.py::test_another_tool_can_write_after_a_coordinator_whose_clock_was_ahead`
