# A commit that S3 applied and answered with 503 can look unsaved, and land later

Lost data. Fixed.

**How it showed.** A gateway passed the root's write on and answered 503, and the credentials then expired for 4 s. The `INSERT` ended in a plain error, a look
found no row, and after repeating it there were two.

**Cause.** A 503 was taken for throttling, and so for proof that nothing had been written.

**Fix.** For a conditional write, a 503 counts as no answer. The object is read back, and if that fails the commit is in doubt.

**Cost.** A conditional write that is throttled and then loses a race costs one more read, and is reported as of unknown outcome.

**Test.** `tests/test_commits_in_doubt.py::test_a_write_that_was_applied_and_answered_with_503_says_that_it_may_have_been_saved`

**Found by** a tester of the core.
