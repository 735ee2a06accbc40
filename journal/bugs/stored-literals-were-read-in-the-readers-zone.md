# A literal in a default or a view was read in the zone of whoever used it

Wrong answer. Fixed.

**How it showed.** One view had other rows for other readers, and a `timestamptz` default gave other moments for other writers.

**Cause.** Only the text was stored.

**Fix.** The author's zone is stored too, and literals are read in it. Functions and casts follow the reader's, as in PostgreSQL.

**Cost.** Views have a new member `environment` in the root, and tables the properties `crossdock.default-zone.N` and
`crossdock.query-environment`. What was stored before has none, and behaves as it did until it is made again.

**Test.** `tests/test_stored_sql.py::test_a_literal_keeps_its_authors_zone_and_a_function_follows_the_readers`

**Found by** the outside review of 5eb2023.
