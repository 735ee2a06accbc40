# A pattern with a doubled slash misses the keys that have it

Wrong answer (m2e), from the fix of k2c. Fixed.

**How it showed.** `sales//*.csv` read `sales/2.csv`, and left out `sales//1.csv`.

**Cause.** The spare slash was always taken for a slip.

**Fix.** Both readings are listed. If only one has files, those are read. If both have, that is an error, as it is for brackets that are also part of a name.

**Cost.** Such a pattern may take one more listing, and a filter on partitions does not shorten it.

**Test.** `test_a_doubled_slash_finds_the_keys_that_have_it_unless_others_match_too` in `tests/test_doubled_slashes.py`

**Found by** the outside test of clients and connectors.
