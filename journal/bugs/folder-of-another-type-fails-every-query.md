# A folder that is no value of its declared type fails every query

Needless error (m2i). Open.

**How it showed.** `y=unknown` under a declared `y int` gives 22P02, even for `count(*)` and for `WHERE y = 1`.

**Cause.** The folders' names are converted when the table is pinned. A name that is only too long reaches its scan as text, and fails there.

**Why it stays.** No fix was built. A null in its place would let `y IS NULL` and `count(y)` answer wrongly. So each file would have to carry the unconverted name to its scan, and pruning would have to tell it from a null.

**Test.** An expected failure in `tests/known_issues/test_open_files.py`.

**Found by** the outside test of clients and connectors.
