# A table stops taking writes if its partition column is called `"Order Date"`

Broken promise. Fixed.

**How it showed.** The ninth `INSERT` and every later change failed with XX001. So did tables partitioned by a `uuid`, and
`truncate` of a small `numeric` panicked.

**Cause.** The `iceberg` crate wrote the name into the Avro schema as it was, and could not parse that again.

**Fix.** We write manifests ourselves, and spell such names as other engines do. Old manifests are mended as they are rewritten. A
value whose truncation outgrows its type is refused.

**Test.** `tests/test_iceberg_metadata.py::test_a_table_takes_writes_whatever_its_partition_columns_are_called`,
`tests/test_iceberg_metadata.py::test_a_table_that_another_engine_partitioned_by_a_uuid_takes_writes`

**Found by** the outside review of 5eb2023.
