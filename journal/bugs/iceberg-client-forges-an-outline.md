# An Iceberg client can replace the outline by which a version is pruned

Security hole. Fixed.

**How it showed.** A writer deleted the outline beside a manifest list that another tool had written, and uploaded a file in its place. Queries skip
manifests by an outline's bounds, so a forged one would hide rows of a committed version, with no commit to show for it.

**Cause.** Only the files that the table's metadata names were protected.

**Fix.** No client may upload a file whose name ends in `.outline`. Deleting one stays allowed, since it is made again.

**Test.** `tests/clients/test_rights_by_detours.py::test_no_client_writes_the_outline_by_which_a_table_is_pruned`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
