# `up` cannot start on a full disk

Broken promise. Fixed.

**How it showed.** No table could be read or dropped, though the store holds room back for that.

**Cause.** It wrote its owner's id and its access file anew at each start.

**Fix.** The id is written in place, and the access file only if it has changed.

**Test.** `tests/test_local_cluster.py::test_up_starts_on_a_full_disk`

**Found by** the outside review of 5eb2023.
