# `CREATE TABLE` accepts any number of columns

Broken promise. Fixed.

**How it showed.** A table of 300,000 columns was created, though the limit is 1,664.

**Cause.** Only select lists were counted.

**Fix.** The catalog counts when a table is created, loaded for the first time, or given a column. Wider tables that exist still
open.

**Test.** `tests/test_coordinator_memory.py::test_a_table_has_at_most_as_many_columns_as_a_query_can_select`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
