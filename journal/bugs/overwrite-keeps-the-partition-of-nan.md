# `INSERT OVERWRITE` keeps the old rows of the partition NaN

Wrong answer. Fixed.

**How it showed.** An overwrite with `'Infinity' - 'Infinity'` as its key kept the row whose key was `'NaN'` (tb11).

**Cause.** Partitions were compared by their bytes, and the two differ in the sign bit.

**Fix.** `manifest::partition_key` gives all NaNs one key, which compaction and the scope of delete files use too.

**Test.** `tests/test_versions_beside_other_tools.py::test_an_overwrite_replaces_the_partition_of_nan_whatever_its_bits`

**Found by** the outside test of tables at a3f88f76.
