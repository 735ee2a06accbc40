# The sweeper deletes files whose URL it cannot map

Lost data. Fixed.

**How it showed.** A start with a copy of the second bucket deleted committed files.

**Cause.** Only the first store's URL was checked, and a manifest entry with an unknown URL was dropped from the files to keep.

**Fix.** Such an entry keeps its whole folder. A new cluster records each store's URL and refuses another.
Catching up, expiry and other tools' deletes made the same mistake by comparing whole URLs. They now compare names from the table's folder on.

**Cost.** An older cluster has no such record, since its next list may be the wrong one. It accepts that list, and its reads fail.

**Test.** `tests/test_store_upkeep.py::test_another_name_for_the_second_bucket_deletes_no_rows`, and
`tests/test_sound_copies.py::test_catching_up_under_another_list_of_buckets_deletes_no_needed_file`.

**Found by** the outside test of backups at a3f88f76.
