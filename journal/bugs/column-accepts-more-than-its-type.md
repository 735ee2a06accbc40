# A `varchar(n)`, `char(n)` or `smallint` column accepts more than its type

Wrong answer. Partly fixed.

**How it showed.** `varchar(3)` stored `abcd`, and `smallint` stored 40000. PostgreSQL refuses both, and cuts off spaces beyond the length.

**Cause.** Iceberg stores them as `string` and `int`, and the limit was recorded nowhere.

**Fix.** A declared column's limit is a table property. It is checked where values take their stored form, which `INSERT`, `UPDATE`, `MERGE`, `COPY`, ingestion and loading all pass.
Rows that are only rewritten are not checked, since another program may have written them. `ALTER .. TYPE` can widen a limit, and refuses to narrow one.

A column gets no limit from `CREATE TABLE AS`, or from an `ALTER` if it had none, and those of earlier versions have none. Earlier versions did not record a `varchar`'s length at all.
The other two are open: the binder does not carry a `varchar`'s length, and `ALTER` does not read the rows. To refuse that `ALTER` would also refuse to widen every older `varchar(n)`.

**Cost.** A new property, `crossdock.limit.<field id>`, and a new kind of error (22001) between nodes. A loaded Parquet file is encoded again if it has such a column.

**Test.** `tests/test_stored_values.py::test_a_column_refuses_what_its_declared_type_cannot_hold` and the two after it, and for what is left,
`tests/known_issues/test_values.py::test_a_length_holds_however_the_column_got_it`
