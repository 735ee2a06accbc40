# A map is stored with a key twice

Wrong answer. Fixed.

**How it showed.** An ingestion or a load stored a map that repeated a key. So did a cast that made two keys one. Readers disagree on which value counts.

**Cause.** Only `map()` and JSON were checked, each by code of its own. Arrow does not check.

**Fix.** One check serves those two, Arrow data, and casts that change the type of the keys.

**Test.** `tests/test_stored_values.py::test_no_map_is_stored_with_a_key_twice`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
