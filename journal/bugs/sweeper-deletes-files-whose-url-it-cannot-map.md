# The sweeper deletes files whose URL it cannot map

Lost data. Fixed.

**How it showed.** A start with a copy of the second bucket deleted committed files.

**Cause.** Only the first store's URL was checked, and a manifest entry with an unknown URL was dropped from the files to keep.

**Fix.** Such an entry keeps its whole folder. A new cluster records each store's URL and refuses another.

**Cost.** An older cluster has no such record, since its next list may be the wrong one. It accepts that list, and its reads fail.

**Test.** `tests/test_store_upkeep.py::test_another_name_for_the_second_bucket_deletes_no_rows`.

**Found by** the outside test of backups at a3f88f76.
