# The test of a mass failure may pause the workers after their query has ended

Broken promise. Fixed.

**How it showed.** On a busy machine it once counted 4 reads from S3, where it requires one for each of 44 segments.

**Cause.** It saw the last stage begin, and took for granted that its pause would come before that stage ended. So its fault never happened.

**Fix.** It checks that some of the stage's tasks have not started, and otherwise sets the scene again. Its assertions are unchanged, and run once.

**Test.** `tests/test_exchange.py::test_after_a_mass_failure_requests_to_s3_grow_with_the_segments_and_not_with_their_readers`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
