# A `REFRESH` that widens a column breaks views of it (k3f)

**Found by** the outside test of [the fix of kn57](old-materialized-view-has-too-few-places.md).

**How it showed.** A temporary view of the materialized view failed afterwards, and so did one that had not yet committed.

**Cause.** The column gets a new field id. The refresh refused if a view read the column, but it cannot see those of other connections.

**Fix.** A view finds the column by the id that it was created with, which the materialized view records. The history that is kept when that is dropped has the earlier ids too.
So the refusal has gone, which was the rest of kn57.

**Test.** `tests/test_views_of_widened_columns.py`.
