# A long write to another table puts off an erasure

Late erasure (h1c). Fixed.

**How it showed.** While a job updates another table or exports, an erased file stays, with no warning. So it does beside an idle block that has inserted into the table.

**Cause.** A statement's snapshot holds every table, and only an append releases it early. An ingestion pins its table's version.

**Fix.** Once a change, a rewrite or an export is planned, its snapshot goes on showing the other tables but no longer holds them. To release it, as an append does, would let the statement see a later version of its own target.
Gathered rows, an append and a transaction's cached view of its own changes keep only the table's definition.

**Cost.** Each such statement copies the list of tables once. `REPEATABLE READ` still holds every table, since it may yet read any.

**Test.** `tests/test_erasure_beside_writes.py::test_only_a_tables_readers_put_its_erasure_off`

**Found by** the outside test of jobs and maintenance at b27f5502.
