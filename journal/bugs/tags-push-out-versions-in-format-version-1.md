# Old tags push out the newest versions in Iceberg's format version 1

Lost data. Fixed.

**How it showed.** With 30 old tags and `keep_versions = 150`, fewer than the newest 150 were kept (the rest of tb5).

**Cause.** The archive tells old snapshots from new ones by their sequence numbers, and that format has none.

**Fix.** Such a table expires by the rule for whole histories, as a table with branches does.

**Cost.** It reads its archive about once in a hundred commits.

**Test.** `tests/test_versions_beside_other_tools.py::test_old_tags_do_not_push_out_the_newest_versions_in_format_version_1`

**Found by** the developer who fixed tb5.
