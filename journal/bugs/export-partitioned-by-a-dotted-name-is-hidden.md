# An export that is partitioned by a column whose name begins with a dot cannot be read back

Lost data. Fixed.

**How it showed.** `PARTITION_BY (".k")` wrote folders named `.k=2`, which readers pass over. A name that begins with `_` was read back already.

**Cause.** The dot was not among the characters that a folder's name escapes.

**Fix.** A first dot is written as `%2E`. The folders of earlier exports are reached by the pattern `.k=*/**`.

**Test.** `tests/test_file_values.py::test_an_export_is_read_back_whatever_its_partition_column_begins_with`

**Found by** a tester of the clients.
