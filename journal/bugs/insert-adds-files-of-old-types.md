# An `INSERT` that meets `CREATE OR REPLACE` adds files of the old types

Lost data. Fixed.

**How it showed.** The insert succeeded, and then neither Spark nor PyIceberg could read the table.

**Cause.** Before a retry we checked only `NOT NULL`, and only at the top level.

**Fix.** Each field, at every depth, must have the same type or a promotion, and the partition spec the same fields.

**Test.** `tests/test_attached_faults.py::test_an_insert_does_not_put_files_of_the_old_type_into_a_table_that_was_replaced`

**Found by** the outside review of 5eb2023.
