# Each `up` opens the whole machine's files again

Security hole. Fixed.

**How it showed.** `DROP LOCATION this_machine` lasted until the next start.

**Cause.** Every start created the location.

**Fix.** Only a cluster's first start does. A file in its folder says that this is still to be done, so a start that was interrupted is
finished by the next.

**Test.** `tests/test_local_cluster.py::test_files_on_this_machine_need_no_loading_and_the_clusters_own_stay_closed`

**Found by** the outside review of 5eb2023.
