# A `DELETE` that compares two tables of one name deletes every row

Lost data. Fixed.

**How it showed.** `DELETE FROM live.orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = live.orders.id)` emptied
the table. `UPDATE` and `MERGE` changed the wrong rows, also beside a table of an attached catalog.

**Cause.** The target was given an alias, and `live.orders.id` was rewritten to `orders.id` everywhere, also where an inner table had that
name.

**Fix.** Nothing is rewritten. The binder is told the schema and name by which the target is known, and resolves names as in a `SELECT`. The
source of a `MERGE` keeps its schema too.

**Test.** `tests/test_changes.py::test_a_change_tells_its_table_from_one_of_the_same_name_in_another_schema`

**Found by** the outside review of 5eb2023.
