# A column that is selected many times, and a member's long name, are counted once

Broken promise. Fixed.

**How it showed.** Selecting a value of 5 MB a thousand times restarted a worker. So did the text of a struct whose member's name had 200 kB.
A call of 30,000 arguments was stopped only by the watchdog.

**Cause.** All are held once, and written out many times.

**Fix.** A projection takes room for each further copy of a column, and a call for each argument beyond 16.
Writing structs as JSON takes room for names of over 64 bytes. An expression then
works on fewer rows at a time. An export or a result whose batch would need over 16 MiB for such names gets 53200.

**Test.** `tests/test_wide_and_uneven.py::test_what_is_stored_once_and_written_out_many_times_is_counted_each_time`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
