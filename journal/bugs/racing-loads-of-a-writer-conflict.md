# Loads that race to create a table conflict, unless an administrator sends them

Broken promise. Fixed.

**How it showed.** A writer committed eight loads at once into a table that did not exist yet. Some failed with 40001.

**Cause.** Each load records its user as the table's placer, under a random id. So their lists of rights differed, and were taken for rival changes.

**Fix.** Two lists for a new table are the same if they differ only in that record.

**Test.** `tests/test_loading.py::test_a_writers_loads_that_race_to_create_a_table_all_land`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
