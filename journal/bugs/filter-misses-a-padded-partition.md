# A filter on a `char(n)` partition finds no rows in a large folder

Wrong answer (lk9). Fixed.

**How it showed.** With over 1,000 files, `WHERE land = 'DE'` missed the folder whose name Spark had padded with a space.

**Cause.** `Survey::wanted_of` chose folders by their raw names, but a scan drops the padding.

**Fix.** It judges them through `Bounds::as_read`, as manifests do.

**Cost.** None is known.

**Test.** `tests/test_large_folders.py::test_a_filter_on_a_char_partition_finds_the_folder_with_a_padded_name`

**Found by** the outside test of connectors at a3f88f76.
