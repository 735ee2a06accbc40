# A `varchar(n)`, `char(n)` or `smallint` column accepts more than its type

Wrong answer. Fixed.

**How it showed.** `varchar(3)` stored `abcd`, and `smallint` stored 40000. PostgreSQL refuses both, and cuts off spaces beyond the length.

**Cause.** Iceberg stores them as `string` and `int`, and the limit was recorded nowhere.

**Fix.** A declared column's limit is a table property. It is checked where values take their stored form, which `INSERT`, `UPDATE`, `MERGE`, `COPY`, ingestion and loading all pass.
Rows that are only rewritten are not checked, since another program may have written them. `ALTER .. TYPE` reads the column before it adds or narrows a limit.
At first a write that overlapped that `ALTER` could slip past it. Now whichever commits second fails with 40001, as with other changes of a column.

The first fix left no way to widen a `char(n)`, and refused to narrow a column over spaces that PostgreSQL cuts off. Now `ALTER .. TYPE` changes the length, and updates such rows in its own transaction.
For that it reads the column a second time.

At first `CREATE TABLE AS` gave no limit, because clients were told that every string was `text`, and so a tool would never have widened such a column.
Now [the type travels with its modifier](../one-sql-type.md), to the new table and to clients. That page also says why a limit that was never recorded cannot be restored.

**Cost.** A new property, `crossdock.limit.<field id>`, and a new kind of error (22001) between nodes. A loaded Parquet file is encoded again if it has such a column.
A change that only widens a limit also conflicts with the writes under way.

**Test.** `tests/test_stored_values.py::test_a_column_refuses_what_its_declared_type_cannot_hold` and the tests after it, and `tests/test_declared_types.py`

**Found by** a developer, reading the documented differences.
