# UUIDs in a large list are ingested as bytes

Wrong answer (m2g). Fixed.

**How it showed.** An ingestion of UUIDs in a large list, a fixed-size list or a list view created a `bytea[]`.

**Cause.** Such a list was given its canonical type first, which drops the marks of its elements.

**Fix.** Every kind of list keeps its element as it is until that is converted.

**Cost.** Tables that were made so keep their `bytea[]`.

**Test.** `tests/test_ingested_lists.py`

**Found by** the outside test of clients and connectors.
