# `CREATE TABLE AS` does not outlast its first vended keys

Broken promise (t2f). Fixed.

**How it showed.** With a catalog that has no further keys for a staged table, a query longer than the first keys never finished.

**Cause.** Renewal asked for the table and then for its credentials, and neither exists before the commit.

**Fix.** If both fail, and the keys have under ten minutes left or do not say, the table is staged again at the same location, only for
the keys in the answer. That stops before the commit is sent. Creating every such table under a temporary name would be renewable too,
but would need a rename from catalogs that can stage, and would put that name into the table's location.

**Cost.** A catalog that keeps only the latest staging may refuse the commit. One that lets no client name a location still gives no
keys. No real vending catalog was tried.

**Test.** `tests/test_vended_keys.py::test_a_staged_table_s_query_outlasts_its_first_keys`

**Found by** the outside test of attached catalogs at ff99bbb2.
