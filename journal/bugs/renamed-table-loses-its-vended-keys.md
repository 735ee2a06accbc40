# A query loses its vended keys if its table is renamed

Broken promise (t2a). Fixed.

**How it showed.** A table was swapped by two renames during a scan. The query was given the other table's keys, or none, and
failed with 58030 after two minutes.

**Cause.** Renewal loaded the table by its name, and never compared the UUID.

**Fix.** Keys are taken only from an answer with the table's UUID. The protocol cannot ask by UUID, so otherwise the catalog's tables
are loaded one by one, the likely ones first. The old keys stay in use meanwhile. A table that has been dropped gets no more keys.

**Cost.** A rename or a drop under a query with vended keys can cost one request for each table of the catalog. A search that finds
nothing is repeated after pauses that double, up to five minutes.

**Test.** `tests/test_vended_keys.py::test_a_query_keeps_its_keys_if_its_table_is_renamed`

**Found by** the outside test of attached catalogs at ff99bbb2.
