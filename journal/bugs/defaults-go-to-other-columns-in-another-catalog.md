# In a table that we create in another catalog, defaults and types go to the wrong columns

Lost data. Fixed.

**How it showed.** After an array column, a new row got its neighbour's default, and the wrong timestamp was rounded.

**Cause.** Our properties are named by field id, and the catalog numbered the fields anew. `keep_versions` was also dropped
without a word.

**Fix.** The properties are named by the ids in the catalog's answer, and set by the commit. `keep_versions` and `keep_seconds`
are refused there.

**Test.** `tests/test_attached_faults.py::test_defaults_and_types_stay_with_their_columns_when_the_catalog_numbers_them_anew`

**Found by** the outside review of 5eb2023.
