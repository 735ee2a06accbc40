# A write fails when one store loses its new files, though another has them

Broken promise. Fixed.

**How it showed.** In the check of the promises, one of two stores was put back by a third of a second. A write that was under way failed with 58030.

**Cause.** A commit looked for both copies of each new file, and gave up if either was missing.

**Fix.** It makes the missing copy again from the other, raises the stores' marks once more, and looks again.

**Test.** `tests/test_catching_up.py::test_a_write_outlasts_a_store_that_went_back_to_before_its_files_were_written`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
