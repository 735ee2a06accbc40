# A file whose last copy is on an excluded store counts as missing

Needless failure. Fixed.

**How it showed.** One store had lost a file, and the store with its other copy was away. Queries failed at once with XX001. Nothing was lost.

**Cause.** A file that two of its three places lack is taken for deleted. Otherwise the sweeper, which often looks for deleted files, would wait for the absent store.

**Fix.** Each read says whether its file must exist. A read of ranges knows the file's size, so it waits for the excluded store.

**Test.** `tests/test_lost_store.py::test_a_query_waits_for_an_excluded_store_that_has_the_last_copy_of_a_file`

**Found by** a tester of outages.
