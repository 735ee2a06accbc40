# `ALTER TABLE` erases a table's identifier fields

Lost data. Fixed.

**How it showed.** After `ADD COLUMN`, engines that upsert by them found no key.

**Cause.** The new schema was built from the fields alone.

**Fix.** They are carried over. Dropping one or letting it be null is refused, and so is dropping a column of the table's sort
order.

**Test.** `tests/test_iceberg_metadata.py::test_altering_a_table_keeps_its_identifier_fields_and_its_sort_order`

**Found by** the outside review of 5eb2023.
