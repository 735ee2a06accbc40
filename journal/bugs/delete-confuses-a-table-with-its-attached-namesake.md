# A `DELETE` that compares a table with its namesake in an attached catalog deletes every row

Lost data. Fixed.

**How it showed.** `DELETE FROM sales.orders WHERE EXISTS (SELECT FROM lake.sales.orders WHERE lake.sales.orders.id = sales.orders.id)` emptied the table.

**Cause.** A column's qualifier matched the end of a table's full name, innermost query first. So `sales.orders.id` was the attached table's column.

**Fix.** A qualifier of two parts means the cluster's own table if one of that name is in scope, as it does after `FROM`. Only otherwise can it mean an attached one.
If an alias hides ours, the name is an error. At first it then meant the attached table again, which a second tester saw.

**Test.** `tests/test_attached_faults.py::test_a_schema_and_a_table_name_our_own_table_before_an_attached_one`.

**Found by** a tester of the clients.
