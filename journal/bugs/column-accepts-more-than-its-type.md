# A `varchar(n)`, `char(n)` or `smallint` column accepts more than its type

Wrong answer. Partly fixed.

**How it showed.** `varchar(3)` stored `abcd`, and `smallint` stored 40000. PostgreSQL refuses both, and cuts off spaces beyond the length.

**Cause.** Iceberg stores them as `string` and `int`, and the limit was recorded nowhere.

**Fix.** A declared column's limit is a table property. It is checked where values take their stored form, which `INSERT`, `UPDATE`, `MERGE`, `COPY`, ingestion and loading all pass.
Rows that are only rewritten are not checked, since another program may have written them. `ALTER .. TYPE` reads the column before it adds or narrows a limit.
At first a write that overlapped that `ALTER` could slip past it. Now whichever commits second fails with 40001, as with other changes of a column.

The first fix left no way to widen a `char(n)`, and refused to narrow a column over spaces that PostgreSQL cuts off. Now `ALTER .. TYPE` changes the length, and updates such rows in its own transaction.
For that it reads the column a second time.

Two kinds of column have no limit, and give back just what was written. Earlier versions did not record a `varchar`'s length, or that a column was a `smallint`, so nothing can restore those.
And `CREATE TABLE AS` gives none. Clients are told that such a column is `text`, so a tool that makes a table from a query, and widens its columns as its sources grow, would never widen it, and its next `INSERT` would fail.

**Cost.** A new property, `crossdock.limit.<field id>`, and a new kind of error (22001) between nodes. A loaded Parquet file is encoded again if it has such a column.
A change that only widens a limit also conflicts with the writes under way.

**Test.** `tests/test_stored_values.py::test_a_column_refuses_what_its_declared_type_cannot_hold` and the tests after it, and for what is left,
`tests/known_issues/test_values.py::test_a_column_from_a_query_keeps_its_length`

**Found by** a developer, reading the documented differences.
