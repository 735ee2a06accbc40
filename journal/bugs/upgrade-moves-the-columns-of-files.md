# After an upgrade from 5eb2023, the columns of files change places or types (up1, up4)

Wrong stored data. Fixed for catalogs that are upgraded from now on.

**How it showed.** Over `{"net": 100, "gross": 119}`, `INSERT INTO prices SELECT * FROM feed` stored the net price as the gross one after the upgrade, and a view with a `UNION` swapped them.
An external table `(lat int, lon int)` over CSV with the header `lon,lat` swapped its values. Over Parquet, nanoseconds gave 22008, durations 0A000, and UUIDs 42804 in a `REFRESH`.

**Cause.** A view or an external table stores only its call of `read_files`, and a7173281 changed what that call gives. The upgrade made up for one such change, Spark's 96-bit timestamps, and for no other.

**Fix.** `catalog/src/sources/folder/format_1.rs` works out how 5eb2023 read the sampled files, and the upgrade writes that into the call. JSON gets its old columns, members and types.
CSV gets `header => true`, or skips its header if that has a declared name in another place. Parquet gets its stored types. This comes before the files are looked up, since today's inference refuses some of them.

At first an integer of 21 digits was declared as the double that it had been rounded to, which the reader refuses. It is now a `numeric`.

**Cost.** With declared columns, an external table no longer gains its files' new columns, and a value that does not fit is an error. That also befalls Parquet whose times only have the unit of nanoseconds, as pandas writes them.
A CSV file outside the sample, whose header alone has the declared names in another order, is read by name. An external table that a7173281 or a3f88f76 has already taken over cannot be told from one of theirs, and stays as it is.

**Test.** `tests/test_old_clusters.py::test_stored_queries_of_5eb2023_read_their_files_as_before`, on disks and answers of that build, and `tests/test_old_views.py::test_integers_of_json_that_5eb2023_rounded_are_exact_in_an_old_view`

**Found by** the outside test of upgrades at ff99bbb2.
