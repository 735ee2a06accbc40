# An external table of JSON can be read only whole (up0)

A failure in plain use. Fixed.

**How it showed.** Over the file `{"id": 1, "name": "x"}`, `SELECT id FROM e` and `SELECT count(*) FROM e` failed with 22P02: `it has a key "name" that the table does not have`.
So did any `*` over inferred JSON of which only a part was used: in a view, a `WITH` or an `EXISTS`, or with `EXCLUDE`.

**Cause.** A scan under a `*` [refuses keys that the sample lacked](late-json-keys-are-cut-off.md). It took the columns that it reads for those of the sample, but the optimizer had removed the unused ones.
An external table is stored as a `SELECT *`, so every query of one counted as having a `*`.

**Fix.** The plan carries the sampled keys. The `*` in an external table's stored query no longer counts, but one over the table does. So a query that names its columns ignores new keys, as it does for a path.

**Cost.** The plan of such a scan holds the names of all sampled keys.

**Test.** `tests/test_file_values.py::test_some_columns_of_a_star_over_json_can_be_read` and the one after it

**Found by** the outside test of upgrades at ff99bbb2.
