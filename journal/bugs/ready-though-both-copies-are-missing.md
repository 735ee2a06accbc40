# `/ready` says 200 though both copies of a file are missing

Misleading status. Open, and no fix has been tried.

**Found** by the outside test of the operator's tools at dbe78dcf, after an incomplete restore.

**Cause.** Readiness compares the stores' listings with each other, and not with the tables' manifests. A fix must read every table's manifests after a restore.

**Test.** An expected failure in `tests/known_issues/test_open_readiness.py`.
