# A map that is read from JSON can have a key twice

Wrong answer. Fixed.

**How it showed.** `{"1": 1, "01": 2}` loaded into a `MAP(int, int)` as two entries with the key 1, which `map()` refuses.

**Cause.** The conversion took an object's keys to be distinct.

**Fix.** They are compared once they have their type, and a repeated one is an error.

**Test.** `tests/test_loading_values.py::test_a_loaded_map_may_not_have_a_key_twice`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
