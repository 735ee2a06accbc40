# A partition column cannot take its own field's new name

Wrong refusal. Fixed.

**Found** by the outside test of the fixes up to bd3c2388 (k6f). `RENAME region TO old; ADD region; RENAME old TO region_1000` gave 22023.

**Cause.** [A field gave way](partition-field-blocks-a-column-name.md) to every column but its own. The Iceberg library refuses its own too, if no schema has had that name.

**Fix.** The field is renamed in that case as well. A column that gets its former name back still leaves the field alone, which attached tables need.

**Cost.** Other engines show the field under another name.

**Test.** `test_a_column_may_take_the_name_of_a_partition_field` in `tests/test_iceberg_metadata.py`.
