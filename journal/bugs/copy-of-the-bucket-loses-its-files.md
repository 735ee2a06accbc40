# A coordinator on a copy of the bucket deletes the copy's recent data files

Lost data. Fixed.

**How it showed.** A backup was copied to another prefix and tried out. Its data files were swept away.

**Cause.** Manifests name files by whole URLs, and the sweeper took a file whose URL it did not know for one that nobody wanted.

**Fix.** The root keeps the URL of the cluster, and a coordinator refuses to start under another. For a root that has no URL yet, the
tables' own locations are compared.

**Cost.** The root gains `location`.

**Test.** `tests/test_old_disks.py::test_a_copy_of_the_bucket_under_another_prefix_is_refused_and_left_alone`

**Found by** the outside review of 5eb2023.
