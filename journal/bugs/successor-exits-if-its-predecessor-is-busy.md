# A coordinator that is taking over exits if its predecessor is still committing

Crash. Fixed.

**How it showed.** On S3, with three clients writing, a new coordinator exited with "other coordinators keep opening the catalog". One
`500` could do the same.

**Cause.** It had eight tries, repeated only a lost race, and asked every store between reading the root and swapping it.

**Fix.** It goes on trying, and swaps right after the read. After three failures it writes its predecessor's id into the first store's
mark. That one sees it within a second, and stops.

**Cost.** The mark gains `replaced`.

**Test.** `tests/test_takeover.py::test_a_successor_takes_over_from_one_that_commits_before_each_of_its_tries`

**Found by** the outside review of 5eb2023.
