# One 404 or 410 from a proxy stops a coordinator, and one refusal a standby

Crash. Fixed.

**How it showed.** A proxy in front of S3 answered one read of the root with its own 404 page, or with 410. The coordinator exited, saying that the store had come
back empty. A standby exited if its first request got `ExpiredToken`.

**Cause.** Any 404 was taken for S3's word that the object was gone, and any 410 for that of one of our stores. A standby did not try a refused request again.

**Fix.** A 404 whose body is not S3's, and a 410 from another service, are refusals, and are tried again. A standby gives up after 20 refusals.

**Test.** `tests/test_takeover.py::test_a_proxys_answer_is_not_taken_for_a_lost_bucket`, and the test after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
